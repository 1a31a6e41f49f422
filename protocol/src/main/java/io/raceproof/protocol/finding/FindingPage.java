package io.raceproof.protocol.finding;

import java.util.List;
import java.util.Map;

/**
 * The result of a {@link FindingQuery}, oldest first, with proven findings before the others.
 *
 * @param stateCounts the number of findings in each state, ignoring the query
 */
public record FindingPage(
    List<Finding> findings, int matchCount, Map<FindingState, Integer> stateCounts) {}
