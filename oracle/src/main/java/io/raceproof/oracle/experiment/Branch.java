package io.raceproof.oracle.experiment;

/**
 * The {@code outcome} of one comparison or test in application code, in the trace {@code traceId}.
 */
public record Branch(long traceId, int siteId, boolean outcome) {}
