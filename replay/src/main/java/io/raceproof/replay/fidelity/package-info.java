/** Checks that the sandbox behaves as production did. */
package io.raceproof.replay.fidelity;
