package io.raceproof.controller.state;

import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The occurrences that a report rests on. Production may repair or offset each one until its {@link
 * Recheck}, which then upholds or clears it. A report is withdrawn once all of them are cleared.
 *
 * <p>The occurrences are rechecked one at a time, and the shown one first, so that a report whose
 * first occurrence is upheld costs no further replay. Format 4 keeps only one.
 *
 * <pre>
 * STANDING  --the shown one is cleared, and others are pending--&gt; DISPUTED
 * STANDING, DISPUTED --the last one is cleared------------------&gt; WITHDRAWN
 * DISPUTED, WITHDRAWN --one is upheld---------------------------&gt; STANDING
 * </pre>
 */
@Stored
final class ReportEvidence {
  private static final int MAX_RECHECK_COUNT = 8;

  enum Stage {
    STANDING,
    DISPUTED,
    WITHDRAWN
  }

  private Stage stage = Stage.STANDING;

  /** Only the first can be queued. */
  private final List<Recheck> rechecks = new ArrayList<>();

  /**
   * The occurrences since the dispute began. They do not prolong it, because each of a series of
   * refunded duplicates looks harmful until its refund.
   */
  private final List<Recheck> deferredRechecks = new ArrayList<>();

  /** An upheld proof that the shown one has replaced, until that is upheld too. */
  private Report.@Nullable ProofSummary upheldProof;

  Stage getStage() {
    return stage;
  }

  Optional<Recheck> findNextRecheck() {
    return rechecks.stream().findFirst();
  }

  List<Recheck> listRechecks() {
    return Stream.concat(rechecks.stream(), deferredRechecks.stream()).toList();
  }

  Optional<Report.ProofSummary> findUpheldProof() {
    return Optional.ofNullable(upheldProof);
  }

  void setUpheldProof(Report.@Nullable ProofSummary proof) {
    upheldProof = proof;
  }

  /** Adds the occurrence of a new shown proof. */
  void addFirst(Recheck recheck) {
    removeWitness(recheck.job().witness());
    rechecks.replaceAll(other -> other.withQueued(false));
    rechecks.add(0, recheck);
    rechecks.subList(Math.min(MAX_RECHECK_COUNT, rechecks.size()), rechecks.size()).clear();
  }

  /** Returns false if the occurrence is known, or has no room. */
  boolean tryAddLast(Recheck recheck) {
    List<Recheck> target = stage == Stage.DISPUTED ? deferredRechecks : rechecks;
    return target.size() < MAX_RECHECK_COUNT
        && listRechecks().stream().noneMatch(known -> known.hasWitness(recheck.job().witness()))
        && target.add(recheck);
  }

  /** Returns the job whose candidate is to be replayed, unless it has been queued before. */
  Optional<Job> markNextQueued() {
    Optional<Recheck> next = findNextRecheck().filter(recheck -> !recheck.queued());
    next.ifPresent(recheck -> rechecks.set(0, recheck.withQueued(true)));
    return next.map(Recheck::job);
  }

  void repeatNext() {
    rechecks.set(0, rechecks.get(0).withFailure());
  }

  void removeWitness(Witness witness) {
    rechecks.removeIf(recheck -> recheck.hasWitness(witness));
    deferredRechecks.removeIf(recheck -> recheck.hasWitness(witness));
  }

  void markDisputed() {
    stage = Stage.DISPUTED;
  }

  void markWithdrawn() {
    stage = Stage.WITHDRAWN;
    rechecks.addAll(deferredRechecks);
    deferredRechecks.clear();
  }

  /** Keeps the rechecks, as format 4 does when a proof reopens a report. */
  void endWithdrawal() {
    stage = stage == Stage.WITHDRAWN ? Stage.STANDING : stage;
  }

  /** Forgets all occurrences. A withdrawal ends only with a proof. */
  void clearOccurrences() {
    stage = stage == Stage.DISPUTED ? Stage.STANDING : stage;
    rechecks.clear();
    deferredRechecks.clear();
    upheldProof = null;
  }
}
