package io.raceproof.oracle.outcome;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.run.RunStep;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What one actor did in one run.
 *
 * @param answer the values in its responses, by position, with noise masked
 * @param actions the writes and outside calls that it made
 */
public record Behavior(List<RunStep> steps, Map<String, String> answer, Set<Action> actions) {
  /** A shorter number in a reply may be a result code. */
  private static final int MIN_ID_LENGTH = 6;

  /**
   * A write or call, without its values.
   *
   * @param table tells apart the writes of one commit; empty in a store whose keys may hold any
   *     word as an id
   * @param inserts whether it adds a row to that table, since an ORM flushes inserts and updates at
   *     one site
   * @param detached whether no client waits for it
   */
  public record Action(List<CodeFrame> frames, String table, boolean inserts, boolean detached) {}

  /** Returns the entry that started the actor, which a branch of a request lacks. */
  public Optional<Event> findRoot() {
    return streamEvents()
        .filter(event -> event.kind() == EventKind.ENTRY && event.getPath().depth() == 1)
        .min(
            Comparator.comparing(
                event -> event.position().traceId() != steps.get(0).event().position().traceId()));
  }

  public Stream<Event> streamEvents() {
    return steps.stream().map(RunStep::event);
  }

  public boolean hasSafeMethod() {
    return findRoot().filter(Messages::hasSafeMethod).isPresent();
  }

  public boolean isJob() {
    return findRoot().filter(root -> root.operation().protocol() == Protocol.JOB).isPresent();
  }

  /** Whether it is a job that has run once, so that its next run may do the work that it left. */
  public boolean awaitsNextRun() {
    return isJob()
        && streamEvents()
                .filter(
                    event ->
                        event.kind() == EventKind.ENTRY
                            && event.operation().protocol() == Protocol.JOB)
                .count()
            == 1;
  }

  /** Lists the actions of {@code other} that this behavior lacks. */
  public List<Action> listOmittedActions(Behavior other) {
    return other.actions.stream().filter(action -> !actions.contains(action)).toList();
  }

  public boolean omitsActionOf(Behavior other) {
    return !actions.containsAll(other.actions);
  }

  /** A script does not show whether it wrote, so another result may mean that it did not. */
  public boolean hasOtherScriptResult(Behavior other) {
    return !listScriptResults().equals(other.listScriptResults());
  }

  private List<Bytes> listScriptResults() {
    return streamEvents()
        .filter(
            event ->
                event.accesses().stream().anyMatch(access -> access.type() == AccessType.UPDATE))
        .map(event -> event.operation().response())
        .toList();
  }

  /** Lists the positions at which the answers differ. */
  public List<String> listAnswerDifferences(Behavior other) {
    return Stream.concat(answer.keySet().stream(), other.answer.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(answer.get(name), other.answer.get(name)))
        .toList();
  }

  /** Lists the positions at which this answer equals {@code alone}, and {@code serial} does not. */
  public List<String> listRetainedPositions(Behavior alone, Behavior serial) {
    List<String> changed = listAnswerDifferences(alone);
    return serial.listAnswerDifferences(alone).stream()
        .filter(name -> alone.answer.containsKey(name) && !changed.contains(name))
        .toList();
  }

  /**
   * Whether the answers differ in more than the numbers and ids that the stores returned to this
   * actor, and the ids that third parties did.
   */
  public boolean hasOtherDecision(Behavior other) {
    Set<String> storedWords = collectReturnedWords();
    return listAnswerDifferences(other).stream()
        .anyMatch(
            name -> {
              String value = answer.get(name);
              return value == null
                  || !other.answer.containsKey(name)
                  || Tokens.streamWords(value)
                      .anyMatch(
                          word ->
                              !(storedWords.contains(word)
                                      && word.chars().anyMatch(Character::isDigit))
                                  && !Tokens.collectWords(other.answer.getOrDefault(name, ""))
                                      .contains(word));
            });
  }

  /**
   * Collects the words that the stores returned to this actor, and the ids that third parties did.
   */
  public Set<String> collectReturnedWords() {
    Set<String> storedWords =
        Tokens.collectWords(
            streamEvents()
                .filter(event -> event.kind() == EventKind.COMMAND)
                .map(event -> event.operation().response().toUtf8()));
    steps.stream()
        .filter(
            step ->
                step.event().kind() == EventKind.CALL && step.execution() != RunStep.Execution.LIVE)
        .flatMap(step -> Messages.listResults(step.event()).stream())
        .flatMap(leaf -> Tokens.streamWords(leaf.value()))
        .filter(word -> word.length() >= MIN_ID_LENGTH)
        .forEach(storedWords::add);
    return storedWords;
  }

  /**
   * Whether it has the operations of {@code masked}, and its answer apart from that one's noise.
   */
  public boolean repeats(Behavior masked) {
    return actions.equals(masked.actions)
        && listOperationKeys().equals(masked.listOperationKeys())
        && listAnswerDifferences(masked).stream()
            .allMatch(
                name ->
                    MaskedValues.generalizes(
                        masked.answer.getOrDefault(name, ""), answer.getOrDefault(name, "")));
  }

  public List<String> listOperationKeys() {
    return steps.stream().filter(Behavior::isOperation).map(RunStep::stepKey).sorted().toList();
  }

  public static boolean isOperation(RunStep step) {
    return step.event().kind() == EventKind.COMMAND || step.event().kind() == EventKind.CALL;
  }
}
