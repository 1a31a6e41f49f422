package io.raceproof.oracle.proof;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.Receipts;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Effects;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Continuation;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.ProofKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A declared effect is accepted for one entity more often than in every serial order, or one
 * request that arrives twice makes a later request or job move more than after every serial order.
 */
record DuplicateEffect(Comparison comparison, Violation violation) {
  Optional<ProvenHarm> findProof() {
    return (violation.kind() == Violation.Kind.REPEATED_EFFECT
            ? findRepeatedCall()
            : findLaterSurplus())
        .filter(unused -> !Proofs.hasLaterReaction(comparison, List.of()));
  }

  private Optional<ProvenHarm> findRepeatedCall() {
    List<OutsideCall> repeats = new Effects(comparison).listRepeats(violation.cells());
    OutsideCall first = repeats.get(0);
    // The total of a serial order may be sent in more parts.
    boolean exceeds =
        sumAmounts(repeats).entrySet().stream()
            .allMatch(
                total ->
                    comparison
                        .streamFullRuns()
                        .allMatch(serial -> exceeds(total, Effects.listCalls(serial, first))));
    return Optional.of(
            ProvenHarm.ofHigh(
                ProofKind.DUPLICATE_EFFECT,
                nameEffect(first, ""),
                List.of(),
                "A declared effect goes wrong: "
                    + Phrases.describeEnding(comparison, violation.cells())
                    + "."))
        .filter(
            unused ->
                exceeds
                    && isSameWork(repeats)
                    && repeats.stream().noneMatch(this::mayUndoOwnEffect)
                    && Receipts.areSeparateAcceptances(repeats));
  }

  /** Different calls of different requests are two purchases, even on one account. */
  private boolean isSameWork(List<OutsideCall> calls) {
    return calls.stream().map(comparison.getSuspect()::getCell).distinct().count() < calls.size()
        || comparison
            .streamActors()
            .allMatch(actor -> comparison.getInputs().collectOwnWords(actor).isEmpty());
  }

  /**
   * Whether {@code call} follows another effect of its actor, which does not make that call alone.
   */
  private boolean mayUndoOwnEffect(OutsideCall call) {
    return call.getActor() >= 0
        && Effects.listCalls(comparison.getSoloRun(call.getActor()), call).isEmpty()
        && Effects.streamAccepted(comparison.getSuspect())
            .anyMatch(
                earlier -> earlier.getActor() == call.getActor() && earlier.index() < call.index());
  }

  private Optional<ProvenHarm> findLaterSurplus() {
    DoubleWins wins = new DoubleWins(comparison);
    if (!comparison.haveSameIntent()
        || wins.refusals().size() < comparison.listFullRuns().size()
        || wins.listCheckedCells().stream().anyMatch(new SingleUse(wins)::mayCount)
        || wins.mayBeLimitedInTime()
        || comparison.streamAllRuns().flatMap(Effects::streamAccepted).findAny().isPresent()
        || comparison.getContext().declarations().dependencies().stream()
            .noneMatch(dependency -> dependency.kind() == Dependency.Kind.EFFECT)) {
      return Optional.empty();
    }
    return new Probes(comparison)
        .streamContinuations(violation.cells())
        .filter(later -> later.afterSerialOrders().size() == comparison.listFullRuns().size())
        .flatMap(
            later ->
                Effects.streamAccepted(later.afterSuspect())
                    .flatMap(call -> findSurplusAmount(later, call).stream()))
        .findFirst();
  }

  private Optional<ProvenHarm> findSurplusAmount(Continuation later, OutsideCall call) {
    return sumAmounts(Effects.listCalls(later.afterSuspect(), call)).entrySet().stream()
        .filter(
            total ->
                later.afterSerialOrders().stream()
                    .map(serial -> Effects.listCalls(serial, call))
                    .allMatch(calls -> isMultiple(total, calls)))
        .findFirst()
        .map(
            total ->
                ProvenHarm.ofHigh(
                    ProofKind.DUPLICATE_EFFECT,
                    nameEffect(call, total.getKey()),
                    Stream.concat(
                            Stream.of(later.afterSuspect()), later.afterSerialOrders().stream())
                        .map(Observation::getRun)
                        .toList(),
                    Phrases.describeSite(later.reader())
                        + " then sends "
                        + total.getKey()
                        + " "
                        + total.getValue().toPlainString()
                        + " to "
                        + call.getAddress()
                        + ", more than after any serial order."));
  }

  private boolean isMultiple(Map.Entry<String, BigDecimal> total, List<OutsideCall> calls) {
    return !calls.isEmpty() && exceeds(total, calls);
  }

  private boolean exceeds(Map.Entry<String, BigDecimal> total, List<OutsideCall> calls) {
    return total
            .getValue()
            .compareTo(sumAmounts(calls).getOrDefault(total.getKey(), BigDecimal.ZERO))
        > 0;
  }

  /** Sums each positive numeric argument that names no key of the run. */
  private Map<String, BigDecimal> sumAmounts(List<OutsideCall> calls) {
    Set<String> keyWords =
        Tokens.collectWords(
            comparison.getSuspect().streamAccesses().map(access -> access.getKey().key()));
    Map<String, BigDecimal> totals = new TreeMap<>();
    calls.stream()
        .flatMap(call -> call.listArguments().stream())
        .filter(argument -> !keyWords.contains(argument.value()))
        .forEach(
            argument ->
                Tokens.parseNumber(argument.value())
                    .filter(number -> number.signum() > 0)
                    .ifPresent(
                        number -> totals.merge(argument.getName(), number, BigDecimal::add)));
    return totals;
  }

  private static Certificate.Difference nameEffect(OutsideCall call, String argument) {
    return new Certificate.Difference(
        Certificate.Difference.Kind.EFFECT, call.getAddress(), argument);
  }
}
