package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.finding.Harm;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A difference from every reference, and the dependency cycle behind it.
 *
 * @param cells the differences that show it
 * @param edges the blamed edges, starting with the one that a counterfactual run removes
 */
public record Violation(Kind kind, List<Cell> cells, List<Edge> edges, String summary) {
  /** The shapes of dependency cycle, each with its public name and the change that removes it. */
  public enum Kind {
    OVERWRITTEN_UPDATE(
        Harm.LOST_UPDATE,
        "Make the read and the write one atomic step: an atomic update in the store, a compare-and-set with a retry, or a lock that is taken before the read."),
    DROPPED_UPDATE(
        Harm.LOST_UPDATE,
        "Make the read and the write one atomic step, and retry or report a failure when the write changes nothing."),
    INTERLEAVED_WRITES(
        Harm.LOST_UPDATE,
        "Send these commands in one transaction, or give each request a key of its own."),
    STALE_FILL(
        Harm.DIVERGED_COPY,
        "Invalidate the copy after the commit, and store a fill only if the source's version has not changed since it was read."),
    DUAL_WRITE(
        Harm.DIVERGED_COPY,
        "Write both copies in one transaction or under one lock, or let each accept only a newer version."),
    DOUBLE_WIN(
        Harm.STALE_CHECK,
        "Make the check and the change one atomic step, before anything else is done: a conditional write whose result is tested, a unique constraint, or a lock around both."),
    INTERLEAVED_STEPS(
        Harm.STALE_CHECK,
        "Put each request's steps on these keys in one transaction, or under one lock."),
    STALE_INPUT(
        Harm.STALE_CHECK,
        "Decide by the result of one atomic update, or hold a lock from the read to the write."),
    SHARED_ANSWER(
        Harm.STALE_CHECK,
        "Give the client the result of the atomic increment or removal, not that of a separate read."),
    SPURIOUS_REJECTION(
        Harm.STALE_CHECK,
        "Hold a lock from the read to the write, or read the data again and retry before rejecting the request."),
    REPEATED_EFFECT(
        Harm.DUPLICATE_EFFECT,
        "Claim the work atomically before the call, or send an idempotency key that is derived from the entity."),
    REVERSED_WRITES(
        Harm.ORDER_VIOLATION,
        "Make the write conditional on a version or on the expected state, or process one entity's work in order."),
    REORDERED_WRITES(Harm.ORDER_VIOLATION, "Process one entity's work in order."),
    PREMATURE_READ(
        Harm.ORDER_VIOLATION,
        "Publish or respond only after the write has committed, or retry until the data is there."),
    BROKEN_INVARIANT(
        Harm.INVARIANT_VIOLATION,
        "Check the invariant and write in one atomic step, or let a constraint in the store enforce it.");

    private final Harm harm;
    private final String fix;

    Kind(Harm harm, String fix) {
      this.harm = harm;
      this.fix = fix;
    }

    public Harm getHarm() {
      return harm;
    }

    public String getFix() {
      return fix;
    }
  }

  /**
   * Blames {@code cells} on a stale read or on interleaved writes. {@code ending} continues the
   * summary after "so".
   */
  public static Violation of(Comparison comparison, Kind kind, List<Cell> cells, String ending) {
    List<Edge> edges =
        comparison.getGraph().findEdges(cells, new DoubleWins(comparison).listCheckedCells());
    return new Violation(kind, cells, edges, Phrases.describeStaleRead(edges) + ", so " + ending);
  }

  /**
   * Creates a violation from the first of {@code cells}, with as few further cells as set the
   * suspect run apart from every serial order.
   */
  public static Violation ofDifferences(Comparison comparison, List<Cell> cells, String remark) {
    Observation suspect = comparison.getSuspect();
    List<Cell> selected = new ArrayList<>(List.of(Phrases.selectCell(comparison, cells)));
    for (Observation serial : comparison.listFullRuns()) {
      if (selected.stream().allMatch(cell -> suspect.agreesOn(cell, serial))) {
        Stream.of(comparison.listDifferences(serial), suspect.listDifferences(serial))
            .filter(differences -> !differences.isEmpty())
            .findFirst()
            .ifPresent(differences -> selected.add(Phrases.selectCell(comparison, differences)));
      }
    }
    Kind kind =
        comparison.getGraph().findAntiDependencies(selected).isEmpty()
            ? Kind.INTERLEAVED_STEPS
            : Kind.STALE_INPUT;
    return of(
        comparison,
        kind,
        List.copyOf(selected),
        Phrases.describeEnding(comparison, selected.subList(0, 1)) + remark);
  }
}
