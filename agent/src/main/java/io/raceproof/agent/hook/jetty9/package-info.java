/** Hooks for Jetty 9 to 11. */
package io.raceproof.agent.hook.jetty9;
