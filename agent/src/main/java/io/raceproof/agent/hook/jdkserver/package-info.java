/** Hooks for the JDK's HTTP server. */
package io.raceproof.agent.hook.jdkserver;
