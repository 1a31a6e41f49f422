/** Hooks that keep the agent out of what a service reads and sets while it starts. */
package io.raceproof.agent.hook.startup;
