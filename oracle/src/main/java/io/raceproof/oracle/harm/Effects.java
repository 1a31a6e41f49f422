package io.raceproof.oracle.harm;

import io.raceproof.oracle.anomaly.Acceptance;
import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Edge;
import io.raceproof.oracle.anomaly.Inputs;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.RunStep;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a declared effect that happens more or less often than in every reference, or with other
 * arguments.
 */
public record Effects(Comparison comparison) {
  public Optional<Violation> findViolation() {
    Observation nearest = findReferenceByState();
    List<Cell> evidence = comparison.findEvidence(Effects::isEffect);
    List<Cell> cells = evidence.isEmpty() ? listContradictingEffects() : evidence;
    if (cells.isEmpty()) {
      return Optional.empty();
    }
    Observation suspect = comparison.getSuspect();
    List<OutsideCall> accepted = OutsideCall.selectAccepted(suspect.getCalls());
    List<Observation> references =
        evidence.isEmpty() ? List.of(nearest) : comparison.listFullRuns();
    Optional<OutsideCall> surplus =
        accepted.stream()
            .filter(
                call -> {
                  Cell cell = suspect.getCell(call);
                  return cells.contains(cell)
                      && references.stream()
                          .anyMatch(
                              reference ->
                                  suspect
                                          .findNumber(cell)
                                          .orElseThrow()
                                          .compareTo(reference.findNumber(cell).orElseThrow())
                                      > 0);
                })
            .reduce((earlier, later) -> later);
    List<Cell> differences = evidence.isEmpty() ? comparison.listDifferences() : cells;
    List<Edge> edges = new DoubleWins(comparison, Refusal.listEscaped(comparison)).listEdges(cells);
    List<OutsideCall> similar =
        surplus.stream()
            .flatMap(last -> accepted.stream().filter(call -> haveSameRoute(call, last)))
            .toList();
    long serialCount =
        comparison
            .streamFullRuns()
            .mapToLong(
                run ->
                    OutsideCall.selectAccepted(run.getCalls()).stream()
                        .filter(
                            call -> surplus.filter(last -> haveSameRoute(call, last)).isPresent())
                        .count())
            .max()
            .orElseThrow();
    boolean moreFrequent = similar.size() > Math.max(1, serialCount);
    String ending =
        moreFrequent
            ? similar.get(0).getAddress()
                + Phrases.describeAcceptance(comparison)
                + Phrases.describeCount(similar.size())
                + " instead of "
                + Phrases.describeCount(serialCount)
            : Phrases.describeEnding(comparison, cells);
    Violation violation =
        (moreFrequent && concernSameEntity(similar, edges)
                ? new Violation(
                    Violation.Kind.REPEATED_EFFECT,
                    differences,
                    edges,
                    ending
                        + edges.stream()
                            .limit(1)
                            .map(edge -> " for " + edge.source().getKey().key())
                            .collect(Collectors.joining()))
                : new Violation(
                    surplus.isPresent() ? Violation.Kind.DOUBLE_WIN : Violation.Kind.STALE_INPUT,
                    differences,
                    edges,
                    Phrases.describeStaleRead(edges) + ", so " + ending))
            .withConsequence(
                "A declared effect goes wrong: " + Phrases.describeEnding(comparison, cells) + ".");
    return Optional.of(
        surplus
            .map(call -> addDoubt(violation, call, moreFrequent ? similar : List.of()))
            .orElse(violation));
  }

  /**
   * The stores are as after one reference, but the effects are not: an actor is refused after its
   * effect, or has computed it from a stale read.
   */
  private List<Cell> listContradictingEffects() {
    Observation stored = findReferenceByState();
    List<Cell> cells = comparison.listDifferences(stored);
    boolean contradicts =
        (!comparison.listFullRuns().contains(stored)
                && comparison.streamFullRuns().noneMatch(this::completesWorkOf))
            || (comparison.areAllUnaware()
                && !comparison.getSuspect().repeatsIdempotencyKey()
                && comparison.getSuspect().getCalls().stream()
                    .anyMatch(
                        call ->
                            call.effect() != null
                                && comparison.getGraph().hasStaleRead(call.getActor()))
                && !comparison
                    .findEvidence(
                        cell -> isEffect(cell) || comparison.getInputs().belongsToEntity(cell))
                    .isEmpty());
    return !comparison.matchesReference()
            && cells.stream().allMatch(Effects::isEffect)
            && contradicts
        ? cells
        : List.of();
  }

  /**
   * Whether the suspect run has the effects and all writes of {@code serial}. A retry that also
   * notes its conflict takes another path and may give another answer, but is not refused.
   */
  private boolean completesWorkOf(Observation serial) {
    Observation suspect = comparison.getSuspect();
    return comparison.listDifferences(serial).stream()
            .allMatch(cell -> cell.isState() && serial.agreesOn(cell, comparison.getSeed()))
        && comparison
            .streamActors()
            .allMatch(
                actor ->
                    !suspect.getBehavior(actor).omitsActionOf(serial.getBehavior(actor))
                        && findStatus(suspect, actor).equals(findStatus(serial, actor)));
  }

  private static Optional<Integer> findStatus(Observation run, int actor) {
    return run.getBehavior(actor)
        .findRoot()
        .flatMap(Messages::decodeResponse)
        .map(RecordedResponse::status);
  }

  private Observation findReferenceByState() {
    return Collections.min(
        comparison.listReferences(),
        Comparator.comparingLong(
            reference ->
                comparison.listDifferences(reference).stream().filter(Cell::isState).count()));
  }

  private Violation addDoubt(Violation violation, OutsideCall surplus, List<OutsideCall> repeats) {
    Observation suspect = comparison.getSuspect();
    String remedy = Remedies.declareCell(comparison, suspect.getCell(surplus));
    if (repeats.stream()
            .filter(call -> !call.presumedAccepted())
            .map(Effects::classifyReply)
            .distinct()
            .count()
        > 1) {
      return violation.withDoubt(
          "the replies differ, so one may be a refusal",
          "wait for an occurrence with equal replies");
    }
    if (!repeats.isEmpty()
        && !Objects.requireNonNull(surplus.effect()).repeatable()
        && !areDistinctAcceptances(repeats)) {
      return violation.withDoubt(
          "the recording does not show that the third party accepts a repeat", remedy);
    }
    if (comparison.isContentionStep(surplus.step())) {
      return repeats.isEmpty() && undoesOwnWork(surplus)
          ? violation.withDoubt(
              "that call may undo its own request's work", Remedies.declareInvariant(comparison))
          : violation;
    }
    if (repeats.isEmpty()
        && comparison.getAcceptance(surplus.getActor()) != Acceptance.ACCEPTED
        && surplus.findIdempotencyKey().isPresent()) {
      return violation.withDoubt(
          "the client may repeat its refused request under the same idempotency key",
          Remedies.declareInvariant(comparison));
    }
    return violation;
  }

  /**
   * A call that only contention causes is a compensation, unless all that it can refer to also
   * belongs to another actor.
   */
  private boolean undoesOwnWork(OutsideCall call) {
    List<OutsideCall> calls = comparison.getSuspect().getCalls();
    return (comparison
                .getSuspect()
                .getBehavior(call.getActor())
                .omitsActionOf(comparison.getSoloBehavior(call.getActor()))
            && !Collections.disjoint(
                call.collectArgumentWords(),
                comparison.getInputs().collectOwnWords(call.getActor())))
        || OutsideCall.selectAccepted(calls).stream()
            .anyMatch(
                earlier ->
                    earlier.getActor() == call.getActor()
                        && earlier.index() < call.index()
                        && (earlier.findIdempotencyKey().isEmpty()
                            || calls.stream()
                                .noneMatch(
                                    other ->
                                        other.getActor() != call.getActor()
                                            && other
                                                .findIdempotencyKey()
                                                .equals(earlier.findIdempotencyKey()))));
  }

  /** Two buyers of the last unit are each charged once, which no idempotency key would prevent. */
  private boolean concernSameEntity(List<OutsideCall> calls, List<Edge> edges) {
    Inputs inputs = comparison.getInputs();
    return calls.stream().map(comparison.getSuspect()::getCell).distinct().count() < calls.size()
        || calls.stream()
            .allMatch(
                call ->
                    edges.stream()
                            .allMatch(
                                edge ->
                                    call.collectArgumentWords()
                                        .containsAll(inputs.collectIds(edge.source().getKey())))
                        && comparison
                            .getSuspect()
                            .streamAccesses(call.getActor())
                            .allMatch(
                                access ->
                                    Collections.disjoint(
                                        inputs.collectIds(access.getKey()),
                                        inputs.collectOwnWords(call.getActor()))));
  }

  /** Reduces a reply to its structure and words, without its receipt ids and what it echoes. */
  private static List<String> classifyReply(OutsideCall call) {
    Set<String> echoedWords = call.collectArgumentWords();
    return Messages.listResults(call.getEvent()).stream()
        .map(
            leaf ->
                leaf.getName()
                    + (!leaf.field().isEmpty() && !leaf.field().equals("location")
                        ? leaf.value()
                        : Tokens.streamWords(KeyPattern.inferPattern(leaf.value()))
                                .filter(word -> !echoedWords.contains(word))
                                .toList()
                                .toString()
                            + leaf.value().equals("0")))
        .sorted()
        .toList();
  }

  /**
   * Whether production accepted each call, and did not answer them with one and the same receipt.
   */
  private static boolean areDistinctAcceptances(List<OutsideCall> calls) {
    Set<List<Leaf>> replies =
        calls.stream()
            .map(call -> Messages.listResults(call.getEvent()))
            .collect(Collectors.toSet());
    Set<String> receiptWords =
        replies.iterator().next().stream()
            .flatMap(leaf -> Inputs.collectVariableWords(leaf.value()).stream())
            .filter(word -> !word.matches("0+|20[0-2]"))
            .collect(Collectors.toSet());
    return calls.stream().allMatch(call -> call.step().execution() == RunStep.Execution.RECORDED)
        && (replies.size() > 1 || calls.get(0).collectArgumentWords().containsAll(receiptWords));
  }

  static Stream<OutsideCall> streamAccepted(Observation run) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.effect() != null);
  }

  static boolean haveSameRoute(OutsideCall call, OutsideCall other) {
    return call.effect() != null
        && KeyPattern.inferPattern(call.getAddress())
            .equals(KeyPattern.inferPattern(other.getAddress()));
  }

  private static boolean isEffect(Cell cell) {
    return cell.kind() == Cell.Kind.EFFECT;
  }
}
