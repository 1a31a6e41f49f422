/** Verdicts, proofs, findings and bundles. */
package io.raceproof.protocol.finding;
