/** Signatures, witnesses and candidates. */
package io.raceproof.protocol.witness;
