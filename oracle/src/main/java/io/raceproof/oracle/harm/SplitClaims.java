package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.consequence.SplitEffects;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.AccessType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Recognizes requests that take items by atomic steps only, and end up with another distribution
 * than any serial order has. Each item still has one winner, and each request acts on what it got.
 * Whether that distribution is acceptable is a rule of the business.
 *
 * @param assumesLocks whether an increment, and a read and write with no foreign write between
 *     them, count as claims. Unless a lock prevents such a write, another schedule shows the harm
 */
public record SplitClaims(Comparison comparison, boolean assumesLocks) {
  public SplitClaims(Comparison comparison) {
    this(comparison, /* assumesLocks= */ false);
  }

  public Violation addDoubt(Violation violation) {
    return (areAllProtected() && (isSplit() || isRedirected()))
            || new SplitClaims(comparison, /* assumesLocks= */ true).explainsEffects(violation)
        ? violation.withDoubt(
            "the requests only distribute items otherwise, and each acts on what it claimed atomically",
            Remedies.declareInvariant(comparison))
        : violation;
  }

  private boolean areAllProtected() {
    return comparison.streamActors().allMatch(this::isProtected);
  }

  /** An effect's other arguments are a violation by themselves, even if no value was stale. */
  private boolean explainsEffects(Violation violation) {
    return violation.cells().stream().anyMatch(cell -> cell.kind() == Cell.Kind.EFFECT)
        && areAllProtected()
        && (isSplit()
            || comparison
                .streamFullRuns()
                .anyMatch(
                    serial -> SplitEffects.redistributesTotal(comparison.getSuspect(), serial)));
  }

  /** Whether each request gets a part of what it takes alone. */
  private boolean isSplit() {
    return comparison.streamActors().allMatch(this::winsItem)
        && comparison.streamActors().allMatch(actor -> showsPart(actor) || showsNothing(actor))
        && comparison.streamActors().anyMatch(this::showsPart);
  }

  /** Whether a stale comparison only selects another source, from which the request is served. */
  private boolean isRedirected() {
    Observation suspect = comparison.getSuspect();
    return suspect.streamAccesses().noneMatch(claim -> claim.getType() == AccessType.FAILED_CLAIM)
        && comparison
            .streamActors()
            .noneMatch(
                actor ->
                    suspect
                        .getBehavior(actor)
                        .hasOtherScriptResult(comparison.getSoloBehavior(actor)))
        && comparison
            .streamFullRuns()
            .allMatch(
                serial ->
                    comparison
                        .streamActors()
                        .anyMatch(actor -> suspect.selectsOtherTarget(serial, actor)));
  }

  /** Whether {@code actor} takes something that another actor takes when it runs alone. */
  private boolean winsItem(int actor) {
    return comparison
        .getSuspect()
        .streamAccesses(actor)
        .filter(claim -> claim.isWrite() && isConditional(claim) && !claim.getResource().isLock())
        .anyMatch(
            claim ->
                comparison
                    .streamActors()
                    .filter(other -> other != actor)
                    .flatMap(other -> comparison.getSoloRun(other).streamAccesses(other))
                    .anyMatch(
                        other ->
                            other.isWrite()
                                && (assumesLocks || isConditional(other))
                                && other.overlaps(claim)));
  }

  /**
   * Whether {@code actor} replaces no shared value, and tests each stale read again as it writes.
   */
  private boolean isProtected(int actor) {
    return comparison
        .getSuspect()
        .streamAccesses(actor)
        .allMatch(
            access ->
                switch (access.getType()) {
                  case WRITE ->
                      streamForeignWrites(access).findAny().isEmpty() || isConditional(access);
                  case READ ->
                      streamForeignWrites(access).noneMatch(write -> write.index() > access.index())
                          || isTestedAgain(access)
                          || (assumesLocks && isReadAgain(access));
                  default -> true;
                });
  }

  private Stream<StepAccess> streamForeignWrites(StepAccess access) {
    return comparison
        .getSuspect()
        .streamAccesses()
        .filter(
            other ->
                other.isWrite() && other.getActor() != access.getActor() && other.overlaps(access));
  }

  private boolean isTestedAgain(StepAccess read) {
    return comparison
        .getSuspect()
        .streamAccesses(read.getActor())
        .anyMatch(
            claim ->
                claim.index() > read.index()
                    && isConditional(claim)
                    && comparison.haveSamePattern(claim.getKey(), read.getKey()));
  }

  /**
   * A request that ignores a lost claim, or gives up with a part, has the effects or else the
   * answer of a serial order.
   */
  private boolean showsPart(int actor) {
    Function<Observation, Object> result = selectResult(actor);
    return comparison
        .streamFullRuns()
        .map(result)
        .noneMatch(result.apply(comparison.getSuspect())::equals);
  }

  private boolean showsNothing(int actor) {
    return listEffects(comparison.getSoloRun(actor), actor).isEmpty()
        && comparison.streamFullRuns().map(selectResult(actor)).distinct().count() == 1;
  }

  private Function<Observation, Object> selectResult(int actor) {
    return listEffects(comparison.getSoloRun(actor), actor).isEmpty()
        ? run -> run.getBehavior(actor).answer()
        : run -> listEffects(run, actor);
  }

  private static List<?> listEffects(Observation run, int actor) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.getActor() == actor && call.effect() != null)
        .map(run::getCell)
        .toList();
  }

  /** Whether the actor of {@code read} repeats it later, as in double-checked locking. */
  private boolean isReadAgain(StepAccess read) {
    return streamOwnReads(read).anyMatch(later -> later.index() > read.index());
  }

  /** Whether the actor of {@code write} has read its resource since the last foreign write. */
  private boolean followsCurrentRead(StepAccess write) {
    return streamOwnReads(write)
        .filter(read -> read.index() < write.index())
        .anyMatch(
            read ->
                streamForeignWrites(write)
                    .noneMatch(
                        other -> other.index() > read.index() && other.index() < write.index()));
  }

  private Stream<StepAccess> streamOwnReads(StepAccess access) {
    return comparison
        .getSuspect()
        .streamAccesses(access.getActor())
        .filter(read -> read.getType() == AccessType.READ && read.overlaps(access));
  }

  private boolean isConditional(StepAccess access) {
    return access.getType() == AccessType.CLAIM
        || access.getType() == AccessType.FAILED_CLAIM
        || access.getType() == AccessType.UPDATE
        || (assumesLocks
            && access.isWrite()
            && (access.getType() == AccessType.INCREMENT || followsCurrentRead(access)));
  }
}
