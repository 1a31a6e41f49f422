package io.raceproof.oracle.comparison.hidden;

import io.raceproof.oracle.Judgment;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.run.RunStep;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds an outside resource that two actors replace in another order than their stores show. Calls
 * are compared without their order, but the last {@code PUT} or {@code PATCH} decides the content.
 * So may the last {@code POST} of a value that its actor has stored over the other's.
 *
 * @param raw the comparison with nothing masked
 */
record ReversedReplacements(Comparison raw) {
  /** A word of letters and digits is an id, and no computed value. */
  private static final Pattern MIXED_WORD = Pattern.compile("(?=.*\\d).*\\p{L}.*");

  /** The third party may order the calls by a version, which no run shows. */
  Optional<Judgment> findDoubt() {
    return OutsideCall.selectAccepted(raw.getSuspect().getCalls()).stream()
        .filter(
            call ->
                Messages.REPLACING_METHODS.contains(call.getRequest().method())
                    || sendsReplacedValue(call))
        .map(OutsideCall::getAddress)
        .distinct()
        .filter(this::isReversed)
        .findFirst()
        .map(
            address ->
                new Judgment.Undecided(
                    "Both requests send "
                        + address
                        + ", and the last one has other content than in a serial order that leaves the same data",
                    "write and send under one lock, or let the receiver accept only a newer version"));
  }

  /**
   * Whether {@code call} gives a third party a value that its actor stored and another replaced, or
   * one that it may have computed from that. A declared effect accumulates, and a watched callee's
   * own accesses show what it replaces.
   */
  private boolean sendsReplacedValue(OutsideCall call) {
    if (call.effect() != null || call.getActor() == RunStep.SHARED_ACTOR) {
      return false;
    }
    Observation suspect = raw.getSuspect();
    Observation alone = raw.getSoloRun(call.getActor());
    return alone.listDifferences(raw.getSeed()).stream()
            .filter(cell -> cell.isState() && cell.element() == null)
            .filter(cell -> suspect.streamWrites(cell).noneMatch(StepAccess::isAddition))
            .filter(
                cell ->
                    suspect
                        .streamWrites(cell)
                        .anyMatch(write -> write.getActor() != call.getActor()))
            .anyMatch(
                cell -> {
                  Set<String> replaced = new HashSet<>(alone.collectWords(cell));
                  replaced.removeAll(suspect.collectWords(cell));
                  return !Collections.disjoint(replaced, call.collectArgumentWords())
                      || (!replaced.isEmpty() && sendsComputedValue(call));
                })
        && !raw.getLaboratory().hasWatchedCallee(call.getEvent());
  }

  /**
   * Whether {@code call} differs from the other actors' in a word that its request does not have.
   */
  private boolean sendsComputedValue(OutsideCall call) {
    Set<String> words = new HashSet<>(call.collectArgumentWords());
    words.removeAll(raw.getInputs().collectOwnWords(call.getActor()));
    listCalls(raw.getSuspect(), call.getAddress()).stream()
        .filter(other -> other.getActor() != call.getActor())
        .forEach(other -> words.removeAll(other.collectArgumentWords()));
    words.removeIf(MIXED_WORD.asMatchPredicate());
    // A generated id or a time is in no masked cell.
    return !words.isEmpty() && !Collections.disjoint(words, collectMaskedWords(call.getAddress()));
  }

  private Set<String> collectMaskedWords(String address) {
    Observation masked = maskRun(raw.getSuspect());
    return Tokens.collectWords(
        listCalls(masked, address).stream()
            .map(call -> Objects.toString(masked.getCell(call).element(), "")));
  }

  private boolean isReversed(String address) {
    if (listCalls(raw.getSuspect(), address).stream().map(OutsideCall::getActor).distinct().count()
        < 2) {
      return false;
    }
    Observation suspect = maskRun(raw.getSuspect());
    List<Observation> matching =
        raw.streamFullRuns()
            .map(this::maskRun)
            .filter(serial -> suspect.listDifferences(serial).isEmpty())
            .toList();
    return !matching.isEmpty()
        && matching.stream()
            .noneMatch(
                serial -> findLastCell(serial, address).equals(findLastCell(suspect, address)));
  }

  private static Optional<Cell> findLastCell(Observation run, String address) {
    return listCalls(run, address).stream().reduce((earlier, later) -> later).map(run::getCell);
  }

  private static List<OutsideCall> listCalls(Observation run, String address) {
    return OutsideCall.selectAccepted(run.getCalls()).stream()
        .filter(call -> call.getAddress().equals(address))
        .toList();
  }

  private Observation maskRun(Observation run) {
    return raw.getObserver().observeMasked(run.getSubject());
  }
}
