/** Hooks for Redis commands, shared by all Redis clients. */
package io.raceproof.agent.hook.redis;
