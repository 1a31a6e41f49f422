/** Replaces the recorded strings that a proof does not need, before it leaves the cluster. */
package io.raceproof.replay.minimize;
