/** Hooks for the JDK's HTTP client. */
package io.raceproof.agent.hook.jdkclient;
