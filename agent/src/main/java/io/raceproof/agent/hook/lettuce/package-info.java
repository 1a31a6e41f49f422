/** Hooks for Lettuce. */
package io.raceproof.agent.hook.lettuce;
