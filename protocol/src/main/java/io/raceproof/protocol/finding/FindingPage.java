package io.raceproof.protocol.finding;

import java.util.List;
import java.util.Map;

/**
 * The result of a {@link FindingQuery}, by descending severity and then newest first.
 *
 * @param stateCounts the number of findings in each state that pass the query's other filters
 */
public record FindingPage(
    List<Finding> findings, int matchCount, Map<FindingState, Integer> stateCounts) {}
