/** Hooks for Redisson. */
package io.raceproof.agent.hook.redisson;
