/** Turns runs into verdicts and proofs. */
package io.raceproof.replay.proof;
