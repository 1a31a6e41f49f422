package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.Candidate;

/** A candidate leased to one sandbox worker. */
public record ReplayJob(long jobId, Candidate candidate) {}
