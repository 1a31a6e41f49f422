/** Applies advice to library classes. */
package io.raceproof.agent.weave;
