/** Hooks for Jedis. */
package io.raceproof.agent.hook.jedis;
