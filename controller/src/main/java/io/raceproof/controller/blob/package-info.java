/** Candidates and proofs, which the controllers replicate beside the Raft log. */
package io.raceproof.controller.blob;
