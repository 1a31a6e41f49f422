package io.raceproof.checker;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.Run;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Verifies that every client succeeds where each serial order refuses one, and that the cell which
 * decides the refusal ends below zero, grants more than it held or is used twice.
 */
record OversellCheck(Runs runs, Certificate.Difference subject) {
  Optional<String> findFailure() {
    Run suspect = runs.certificate().suspect();
    return ClaimCheck.require(
            runs.listFullReferences().stream()
                    .allMatch(run -> streamRefusedActors(run).findAny().isPresent())
                && runs.listFullReferences().stream().anyMatch(this::refusesBySubject),
            "a serial order refuses no actor that reads the subject")
        .or(
            () ->
                ClaimCheck.require(
                    runs.listFullReferences().stream().noneMatch(this::refusesTemporarily),
                    "a serial order's refusal is temporary"))
        .or(
            () ->
                ClaimCheck.require(
                    runs.listActors().stream()
                        .filter(actor -> Runs.hasFailedRequest(suspect, actor))
                        .allMatch(
                            actor -> holdsAlone(actor, run -> Runs.hasFailedRequest(run, actor))),
                    "a client is refused in the suspect run too"))
        .or(
            () ->
                ClaimCheck.require(
                    runs.listActors().stream()
                        .allMatch(
                            actor ->
                                holdsAlone(
                                    actor, run -> hasAccess(run, actor, AccessType::isWrite))),
                    "an actor takes nothing from the subject"))
        .or(
            () ->
                ClaimCheck.require(
                    endsBelowZero() || grantsMoreThanItHeld() || isUsedTwice(),
                    "the subject is not exceeded"));
  }

  /** Each actor may check a mark of its own, so the subject need not decide every refusal. */
  private boolean refusesBySubject(Run serial) {
    return streamRefusedActors(serial)
        .anyMatch(actor -> hasAccess(serial, actor, AccessType::isRead));
  }

  private boolean refusesTemporarily(Run serial) {
    return streamRefusedActors(serial)
        .anyMatch(
            actor ->
                holdsAlone(
                    actor,
                    solo ->
                        Runs.countTemporaryRefusals(Runs.streamEvents(serial, actor))
                            > Runs.countTemporaryRefusals(Runs.streamEvents(solo, actor))));
  }

  private Stream<Integer> streamRefusedActors(Run serial) {
    return runs.listActors().stream().filter(actor -> isRefused(serial, actor));
  }

  /** A refused actor omits work that it does alone, and answers otherwise. */
  private boolean isRefused(Run serial, int actor) {
    List<List<Object>> answers = listAnswers(serial, actor);
    return holdsAlone(
        actor,
        solo ->
            !Runs.collectActions(Runs.streamEvents(serial, actor))
                    .containsAll(Runs.collectActions(Runs.streamEvents(solo, actor)))
                && (answers.isEmpty() || !answers.equals(listAnswers(solo, actor))));
  }

  private static List<List<Object>> listAnswers(Run run, int actor) {
    return Runs.streamRoots(run, actor)
        .map(Steps::describeAnswer)
        .filter(answer -> !answer.isEmpty())
        .toList();
  }

  private boolean endsBelowZero() {
    return hasSign(runs.certificate().suspect(), /* negative= */ true)
        && Stream.concat(Stream.of(runs.getSeedRun()), runs.listFullReferences().stream())
            .allMatch(run -> hasSign(run, /* negative= */ false));
  }

  private boolean hasSign(Run run, boolean negative) {
    return runs.findNumber(subject, run)
        .filter(number -> number.signum() < 0 == negative)
        .isPresent();
  }

  private boolean grantsMoreThanItHeld() {
    List<BigDecimal> changes =
        runs.listActors().stream()
            .flatMap(actor -> runs.findSoloChange(subject, actor).stream())
            .filter(change -> change.signum() < 0)
            .toList();
    return changes.size() == runs.listActors().size()
        && runs.findNumber(subject, runs.getSeedRun())
            .filter(held -> changes.stream().reduce(held, BigDecimal::add).signum() < 0)
            .isPresent();
  }

  /** {@link OutcomeCheck} shows that what the actors got matches no serial order. */
  private boolean isUsedTwice() {
    Certificate certificate = runs.certificate();
    return runs.listActors().stream()
            .allMatch(
                actor ->
                    hasAccess(
                        certificate.suspect(),
                        actor,
                        type -> type.isWrite() || type == AccessType.FAILED_CLAIM))
        && certificate.differences().stream()
            .anyMatch(difference -> difference.kind() != Certificate.Difference.Kind.RESPONSE);
  }

  private boolean holdsAlone(int actor, Predicate<Run> condition) {
    return runs.findSoloRun(actor).filter(condition).isPresent();
  }

  private boolean hasAccess(Run run, int actor, Predicate<AccessType> typeFilter) {
    return Runs.streamEvents(run, actor)
        .anyMatch(event -> Steps.hasAccess(event, typeFilter, subject));
  }
}
