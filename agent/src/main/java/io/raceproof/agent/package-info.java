/** The agent's entry point and settings. */
package io.raceproof.agent;
