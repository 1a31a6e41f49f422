/** Hooks for Okio. */
package io.raceproof.agent.hook.okio;
