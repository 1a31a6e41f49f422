package io.raceproof.replay.schedule;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operation that waited for another actor outside any gate: for a monitor, a server's only
 * thread or a row lock.
 *
 * @param run the operations of the run
 * @param startIndex where the schedule expected the waiting operation
 * @param endIndex where it took effect
 */
record LockWait(List<Footprint> run, int startIndex, int endIndex) {
  /** Finds the wait that made {@code run} deviate from {@code turns}. */
  static Optional<LockWait> find(List<Footprint> run, List<Integer> turns) {
    return IntStream.range(0, Math.min(turns.size(), run.size()))
        .filter(index -> run.get(index).actor() != turns.get(index))
        .boxed()
        .findFirst()
        .flatMap(
            start ->
                IntStream.range(start, run.size())
                    .filter(index -> run.get(index).actor() == turns.get(start))
                    .mapToObj(end -> new LockWait(run, start, end))
                    .findFirst());
  }

  /** Returns the step keys of the holder's last operation, and of all until the wait ended. */
  List<String> listStepKeys() {
    Optional<Footprint> last =
        run.stream()
            .limit(startIndex)
            .filter(each -> each.actor() == run.get(startIndex).actor())
            .reduce((earlier, later) -> later);
    return Stream.concat(last.stream(), run.subList(startIndex, endIndex + 1).stream())
        .map(Footprint::stepKey)
        .toList();
  }

  /** Whether {@code turns} lead into the same wait. {@code interleaving} is that of the run. */
  boolean blocks(List<Integer> turns, Interleaving interleaving) {
    int waiter = run.get(endIndex).actor();
    return IntStream.range(0, turns.size())
        .filter(index -> turns.get(index) == waiter)
        .skip(countOperations(waiter, endIndex))
        .limit(1)
        .mapToObj(index -> turns.subList(0, index))
        .anyMatch(prefix -> isInsideWait(prefix) && interleaving.allowsPrefix(prefix, false));
  }

  private boolean isInsideWait(List<Integer> prefix) {
    return prefix.size() >= startIndex
        && prefix.size() < endIndex
        && prefix.stream()
            .distinct()
            .allMatch(
                actor ->
                    Collections.frequency(prefix, actor) == countOperations(actor, prefix.size()));
  }

  private long countOperations(int actor, int beforeIndex) {
    return run.stream().limit(beforeIndex).filter(each -> each.actor() == actor).count();
  }
}
