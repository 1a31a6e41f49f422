package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.probe.Continuation;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.List;
import java.util.Optional;

/**
 * Finds a work item that two actors store, and only one in a serial order. The two writes merge
 * into one, unless a job takes the item between them, and no run has that job.
 *
 * @param raw the comparison with nothing masked
 */
record MergedWorkItems(Comparison raw) {
  Optional<Judgment> findDoubt() {
    Observation suspect = raw.getSuspect();
    List<Cell> cells =
        suspect.listDifferences(raw.getSeed()).stream()
            .filter(cell -> cell.isState() && isStoredMoreOften(cell))
            .filter(
                cell -> !raw.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING))
            .toList();
    return Probes.selectKeys(cells).stream()
        .flatMap(
            cell ->
                new Probes(raw)
                    .streamChangingJobs(cell)
                    .filter(
                        job ->
                            cells.stream().anyMatch(item -> takesItem(job, item))
                                && hasCumulativeEffect(job.afterSuspect()))
                    .<Judgment>map(
                        job ->
                            new Judgment.Undecided(
                                "Both requests store %s, which only one does in a serial order. If %s takes it between them, it does its work twice"
                                    .formatted(
                                        cell.getKey().key(), Phrases.describeSite(job.reader())),
                                "make the check and the write atomic or, if that work tolerates a repetition, declare the key as bookkeeping")))
        .findFirst();
  }

  private boolean isStoredMoreOften(Cell cell) {
    long count = countWriters(raw.getSuspect(), cell);
    return count > 1 && raw.streamFullRuns().allMatch(serial -> countWriters(serial, cell) < count);
  }

  /** A conditional write that failed counts too. */
  private static long countWriters(Observation run, Cell cell) {
    return run.streamAccesses(cell)
        .filter(access -> access.getType() != AccessType.READ)
        .map(StepAccess::getActor)
        .distinct()
        .count();
  }

  /** Whether the second write would undo what {@code job} does to {@code cell}. */
  private boolean takesItem(Continuation job, Cell cell) {
    Observation after = job.afterSuspect();
    return !after.agreesOn(cell, raw.getSuspect())
        && (after.agreesOn(cell, raw.getSeed())
            || raw.getSuspect()
                .streamAccesses(cell)
                .noneMatch(access -> access.getType() == AccessType.FAILED_CLAIM));
  }

  /** A job that only stores what it computes may do that twice. */
  private static boolean hasCumulativeEffect(Observation run) {
    return run.streamEvents().anyMatch(MergedWorkItems::sendsData)
        || run.streamAccesses().anyMatch(StepAccess::isAddition);
  }

  private static boolean sendsData(Event event) {
    return event.kind() == EventKind.CALL
        ? !Messages.hasSafeMethod(event)
        : event.kind() == EventKind.COMMAND && !event.messages().isEmpty();
  }
}
