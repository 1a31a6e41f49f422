package io.raceproof.oracle.harm;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.protocol.finding.Harm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evidence of a harm.
 *
 * @param cells the differences that show it
 * @param edges the blamed edges, starting with the one that a counterfactual run removes
 * @param consequence what makes the harm severe; null if that is not yet known
 * @param doubt what the runs leave open; null if they prove the harm
 */
public record Violation(
    Kind kind,
    List<Cell> cells,
    List<Edge> edges,
    String summary,
    @Nullable String consequence,
    Judgment.@Nullable Undecided doubt) {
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
    ABANDONED_WRITE(
        Harm.STALE_CHECK,
        "Put all of the request's writes in one transaction, or do the step that can fail first."),
    STALE_INPUT(
        Harm.STALE_CHECK,
        "Decide by the result of one atomic update, or hold a lock from the read to the write."),
    SHARED_ANSWER(
        Harm.STALE_CHECK,
        "Give the client the result of the atomic increment or removal, not that of a separate read."),
    REPEATED_EFFECT(
        Harm.DUPLICATE_EFFECT,
        "Claim the work atomically before the call, or send an idempotency key that is derived from the entity."),
    REVERSED_WRITES(
        Harm.ORDER_VIOLATION,
        "Make the write conditional on a version or on the expected state, or process one entity's work in order."),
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

  public Violation(Kind kind, List<Cell> cells, List<Edge> edges, String summary) {
    this(kind, cells, edges, summary, null, null);
  }

  public Violation withConsequence(String text) {
    return new Violation(kind, cells, edges, summary, text, doubt);
  }

  /** {@code objection} continues the summary after "but". */
  public Violation withDoubt(String objection, String remedy) {
    return new Violation(
        kind,
        cells,
        edges,
        summary,
        consequence,
        new Judgment.Undecided(summary + ", but " + objection, remedy));
  }
}
