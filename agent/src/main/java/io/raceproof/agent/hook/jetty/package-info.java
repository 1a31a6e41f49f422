/** Hooks for Jetty 12. */
package io.raceproof.agent.hook.jetty;
