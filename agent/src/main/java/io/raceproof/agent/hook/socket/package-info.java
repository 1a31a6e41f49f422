/** Hooks that end a service's network traffic while the exit waits for a collector. */
package io.raceproof.agent.hook.socket;
