/** Hooks for Reactor. */
package io.raceproof.agent.hook.reactor;
