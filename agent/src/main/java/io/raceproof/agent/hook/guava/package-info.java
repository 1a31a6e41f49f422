/** Hooks for Guava's futures. */
package io.raceproof.agent.hook.guava;
