package io.raceproof.oracle.harm;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.anomaly.RepeatedCompletion;
import io.raceproof.oracle.consequence.AbsorbingReaders;
import io.raceproof.oracle.consequence.Convergence;
import io.raceproof.oracle.consequence.SplitEffects;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Harm;
import java.util.List;
import java.util.Optional;

/** Doubts a violation that a design which tolerates the race shows too. */
public record ToleratedRaces(Comparison comparison, Violation violation) {
  /** {@code consequential} is whether an experiment has shown that the violation matters. */
  public Optional<Judgment.Undecided> findDoubt(boolean consequential) {
    return findTolerantDesign(consequential).or(this::findAtomicOutcome);
  }

  /** An issue order makes one serial order the only right outcome, however atomic the steps are. */
  private Optional<Judgment.Undecided> findAtomicOutcome() {
    if (violation.cells().isEmpty() || violation.kind().getHarm() == Harm.ORDER_VIOLATION) {
      return Optional.empty();
    }
    boolean stored = violation.cells().stream().allMatch(Cell::isState);
    return Optional.of("that request loses an atomic claim, and its answer shows the fallback")
        .filter(objection -> new ClaimFallbacks(comparison).explainOutcome())
        .or(
            () ->
                Optional.of("each call's arguments come from values that were current")
                    .filter(
                        objection -> !stored && new CurrentArguments(comparison).explainEffects()))
        .map(
            objection ->
                violation
                    .withDoubt(
                        objection,
                        stored
                            ? Remedies.declareCell(comparison, violation.cells().get(0))
                            : Remedies.declareInvariant(comparison))
                    .doubt());
  }

  private Optional<Judgment.Undecided> findTolerantDesign(boolean consequential) {
    if (violation.cells().isEmpty() || !violation.cells().stream().allMatch(Cell::isState)) {
      return findCooldownWithEffects().or(this::findRollbackWithEffects);
    }
    return describeAddedRecords(consequential)
        .or(() -> describeRollback(violation.cells()))
        .or(this::describeCooldown)
        .or(this::describeAbsorption)
        .or(this::describeRotation)
        .or(() -> describeConvergence(consequential))
        .map(
            objection ->
                violation
                    .withDoubt(
                        objection, Remedies.declareCell(comparison, violation.cells().get(0)))
                    .doubt());
  }

  private Optional<String> describeAddedRecords(boolean consequential) {
    AddedRecords records = new AddedRecords(comparison, violation);
    if (!records.coverViolation()) {
      return Optional.empty();
    }
    if (!consequential && records.haveConsumer()) {
      return Optional.of("the code that consumes that record neither decides otherwise nor fails");
    }
    if (!consequential && records.logAtomicResults()) {
      return Optional.of("that record may only log the result of an atomic step");
    }
    if (new DoubleWins(comparison, Refusal.listEscaped(comparison)).isAnswered()) {
      return Optional.empty();
    }
    Cell cell = violation.cells().get(0);
    return new SplitEffects(comparison)
        .findReader(cell)
        .map(site -> Phrases.describeSite(site) + " then sends the same total in more calls")
        .or(
            () ->
                new SharedValues(comparison)
                    .findTieBreaker(cell)
                    .map(
                        site ->
                            Phrases.describeSite(site)
                                + " sorts by that value and breaks the tie"));
  }

  private Optional<String> describeConvergence(boolean consequential) {
    Convergence convergence = new Convergence(comparison, violation.cells());
    if (violation.kind() == Violation.Kind.OVERWRITTEN_UPDATE
        && convergence.isRestoredByRedelivery()) {
      return Optional.of("the next such request restores that, and causes no new effect");
    }
    return violation.edges().stream()
        .findFirst()
        .filter(edge -> !consequential)
        .flatMap(edge -> convergence.findCleanup(edge.source().getKey()))
        .map(site -> "no reader shows that, and " + Phrases.describeSite(site) + " removes it");
  }

  private Optional<Judgment.Undecided> findCooldownWithEffects() {
    if (!hasOnlySoloEffects()) {
      return Optional.empty();
    }
    return describeCooldown()
        .flatMap(
            objection -> {
              List<Cell> checked =
                  new DoubleWins(comparison, Refusal.listEscaped(comparison)).listCheckedCells();
              return checked.stream()
                  .findFirst()
                  .filter(cell -> checked.stream().noneMatch(comparison.getContext()::isBusiness))
                  .map(
                      cell ->
                          violation
                              .withDoubt(objection, Remedies.declareCell(comparison, cell))
                              .doubt());
            });
  }

  /** A request that rolls back its write, or is refused, may also compensate its own effect. */
  private Optional<Judgment.Undecided> findRollbackWithEffects() {
    CompensatingCalls calls = new CompensatingCalls(comparison);
    List<OutsideCall> addedCalls = calls.listAddedEffects();
    List<Cell> effectCells = violation.cells().stream().filter(cell -> !cell.isState()).toList();
    if (effectCells.isEmpty() || !calls.coverCells(effectCells)) {
      return Optional.empty();
    }
    boolean rolledBack =
        describeRollback(comparison.listDifferences()).isPresent()
            || addedCalls.stream()
                .allMatch(call -> comparison.getAcceptance(call.getActor()) == Acceptance.REFUSED);
    return Optional.of("each request may thereby compensate its own earlier call")
        .filter(objection -> rolledBack)
        .map(
            objection ->
                violation.withDoubt(objection, Remedies.declareInvariant(comparison)).doubt());
  }

  /** Whether each call is one that a request also makes alone, and no other request repeats it. */
  private boolean hasOnlySoloEffects() {
    return violation.cells().stream()
        .filter(cell -> !cell.isState())
        .allMatch(
            cell ->
                comparison
                    .streamActors()
                    .map(comparison::getSoloRun)
                    .anyMatch(solo -> solo.agreesOn(cell, comparison.getSuspect())));
  }

  /** A check that refuses a repeat of one request guards more than a rate. */
  private Optional<String> describeCooldown() {
    DoubleWins wins = new DoubleWins(comparison, Refusal.listEscaped(comparison));
    return Optional.of("a serial order ends alike once the check has lapsed, as after a cooldown")
        .filter(
            objection ->
                (violation.kind() == Violation.Kind.DOUBLE_WIN
                        || violation.kind() == Violation.Kind.REPEATED_EFFECT)
                    && new SurplusWrites(wins).haveSeparateIntents()
                    && wins.refusals().stream().anyMatch(Refusal::endsAlikeAfterLapse));
  }

  /** Repeated work that changes an input of its own check may offset what the request wrote. */
  private Optional<String> describeRollback(List<Cell> cells) {
    return cells.stream()
        .filter(Cell::isState)
        .filter(new RepeatedCompletion(comparison)::writesCell)
        .filter(
            cell ->
                comparison
                    .streamActors()
                    .flatMap(actor -> comparison.getSoloRun(actor).streamAccesses())
                    .anyMatch(
                        read ->
                            read.getType() == AccessType.READ
                                && comparison.haveSamePattern(
                                    read.getKey(), comparison.findConcreteKey(cell))))
        .findFirst()
        .map(cell -> "each request may thereby roll back its own write");
  }

  private Optional<String> describeAbsorption() {
    if (violation.kind() != Violation.Kind.DOUBLE_WIN) {
      return Optional.empty();
    }
    List<Cell> checked =
        new DoubleWins(comparison, Refusal.listEscaped(comparison)).listCheckedCells();
    return Optional.of(violation.cells().get(0))
        .filter(
            first ->
                violation.cells().stream()
                    .allMatch(
                        cell ->
                            cell.hasSameLocation(first)
                                && checked.stream().anyMatch(cell::hasSameLocation)))
        .flatMap(new AbsorbingReaders(comparison)::findReader)
        .map(site -> Phrases.describeSite(site) + " then acts as after a serial order");
  }

  /** What only the other choice would have written is missing, but not lost. */
  private Optional<String> describeRotation() {
    SharedValues values = new SharedValues(comparison);
    return Optional.of("later requests are given that choice again in turn, as by load balancing")
        .filter(
            objection ->
                violation.kind() != Violation.Kind.DOUBLE_WIN
                    && violation.cells().stream()
                        .allMatch(
                            cell ->
                                new AddedRecords(comparison, violation).containsCell(cell)
                                    || comparison.getSuspect().agreesOn(cell, comparison.getSeed())
                                    || values.holdsRotatingValue(cell))
                    && comparison.listDifferences().stream().anyMatch(values::holdsRotatingValue));
  }
}
