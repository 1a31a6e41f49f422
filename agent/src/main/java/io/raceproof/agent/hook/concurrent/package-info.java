/** Hooks for threads, executors and futures. */
package io.raceproof.agent.hook.concurrent;
