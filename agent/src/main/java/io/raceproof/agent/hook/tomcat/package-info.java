/** Hooks for Tomcat. */
package io.raceproof.agent.hook.tomcat;
