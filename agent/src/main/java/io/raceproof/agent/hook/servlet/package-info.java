/** Hooks for servlets. */
package io.raceproof.agent.hook.servlet;
