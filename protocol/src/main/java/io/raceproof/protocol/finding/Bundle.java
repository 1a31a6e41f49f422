package io.raceproof.protocol.finding;

import io.raceproof.protocol.witness.Candidate;

/** Everything that reruns a report, except the service builds and the catalog. */
public record Bundle(Finding finding, Candidate candidate, Proof proof) {}
