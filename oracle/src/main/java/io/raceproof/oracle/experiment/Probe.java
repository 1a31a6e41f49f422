package io.raceproof.oracle.experiment;

import java.util.Map;

/**
 * A recorded request, delivery or job run that is started again after a run.
 *
 * @param substitutions the texts to replace in its request
 */
public record Probe(long traceId, Map<String, String> substitutions) {}
