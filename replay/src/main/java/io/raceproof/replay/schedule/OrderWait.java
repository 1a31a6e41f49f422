package io.raceproof.replay.schedule;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operation of {@code actor} that the outside order held back.
 *
 * @param operationCounts how many operations each actor had performed then
 */
public record OrderWait(int actor, List<Integer> operationCounts) {
  /**
   * Whether {@code turns} perform that operation with no more of the others. {@code interleaving}
   * is that of the run.
   */
  boolean blocks(List<Integer> turns, Interleaving interleaving) {
    return turns.stream()
            .distinct()
            .allMatch(
                other ->
                    other == actor
                        || Collections.frequency(turns, other) <= operationCounts.get(other))
        && IntStream.range(0, turns.size())
            .filter(index -> turns.get(index) == actor)
            .skip(operationCounts.get(actor))
            .limit(1)
            .mapToObj(index -> turns.subList(0, index))
            .anyMatch(prefix -> interleaving.allowsPrefix(prefix, false));
  }
}
