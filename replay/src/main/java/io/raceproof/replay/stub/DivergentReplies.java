package io.raceproof.replay.stub;

import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.HttpFields;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.ResponseShapes;
import io.raceproof.replay.schedule.ComparedValues;
import io.raceproof.replay.schedule.RunResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a stub that gave two actors different decisions in {@code result}, as a service that admits
 * one buyer does. It repeats each decision in every order, so the serial runs are no references.
 */
public record DivergentReplies(ReplayPlan plan, RunResult result) {
  private static final Pattern TOKEN = Pattern.compile("[\\p{L}\\p{N}_-]+");

  /** A token with a digit, or a long one in mixed case, is a number or a generated id. */
  private static final Predicate<String> IS_DATA =
      Pattern.compile(".*\\p{N}.*|(?=.*\\p{Ll})(?=(.*\\p{Lu}){4}).{12,}").asMatchPredicate();

  /** A run of Base64 characters that is not part of a URL or of a longer token. */
  private static final Pattern BASE64_RUN =
      Pattern.compile("(?<![\\w+/.:-])(?!/)[A-Za-z0-9+/]{22,}+={0,2}+(?![\\w.-])");

  private static final Pattern CASE_CHANGE = Pattern.compile("[a-z][A-Z]|[A-Z][a-z]");
  private static final int MIN_CASE_CHANGE_COUNT = 4;

  /** Any unrelated flag of a request has one of these values. */
  private static final Set<String> BOOLEANS = Set.of("true", "false");

  /** Returns the route of such a stub. */
  public Optional<String> findRoute() {
    return streamDivergentCalls().map(Events::describeRoute).findFirst();
  }

  /** Collects the processes that served the recorded calls of all such stubs, at any depth. */
  public Set<Origin> collectOrigins() {
    List<Event> divergentCalls = streamDivergentCalls().toList();
    return plan.recording()
        .streamEvents()
        .filter(event -> event.kind() == EventKind.CALL && Events.isHttpExchange(event))
        .filter(call -> divergentCalls.stream().anyMatch(other -> haveSameCallee(call, other)))
        .flatMap(this::streamCausedEvents)
        .map(Event::origin)
        .collect(Collectors.toSet());
  }

  /** A callee may wait for the consumer of its message. */
  private Stream<Event> streamCausedEvents(Event call) {
    Recording recording = plan.recording();
    return recording.getTrace(call.position().traceId()).events().stream()
        .filter(event -> !event.equals(call) && event.getPath().isInside(call.getPath()))
        .flatMap(
            event ->
                Stream.concat(
                    Stream.of(event),
                    recording.listDeliveries(event).stream()
                        .flatMap(
                            root ->
                                recording.getTrace(root.position().traceId()).events().stream())));
  }

  private Stream<Event> streamDivergentCalls() {
    List<RunStep> calls = listStatefulCalls();
    return calls.stream()
        .filter(call -> plan.listActors().stream().anyMatch(actor -> diverges(call, actor, calls)))
        .map(RunStep::event);
  }

  /** The order of the actors can matter only to a host whose state one of them may change. */
  private List<RunStep> listStatefulCalls() {
    Set<String> changedTargets =
        OutsideCall.listAll(result.run(), plan.declarations(), /* acceptsTimeouts= */ false)
            .stream()
            .map(call -> call.getEvent().operation().target())
            .collect(Collectors.toSet());
    return result.run().steps().stream()
        .filter(
            step -> step.event().kind() == EventKind.CALL && Events.isHttpExchange(step.event()))
        .filter(step -> step.execution() != RunStep.Execution.LIVE)
        .filter(step -> changedTargets.contains(step.event().operation().target()))
        .filter(
            step ->
                Events.findDependencyKind(step.event(), plan.declarations())
                    != Dependency.Kind.QUERY)
        // The reply of a hop follows the responses of its live entry points.
        .filter(step -> plan.liveSet().listRelayedCalls(step.event()).isEmpty())
        .toList();
  }

  /** Whether {@code rival} makes calls like {@code call}, and none of them gets its decision. */
  private boolean diverges(RunStep call, int rival, List<RunStep> calls) {
    List<Event> counterparts =
        calls.stream()
            .filter(other -> other.actorIndex() == rival && rival != call.actorIndex())
            .map(RunStep::event)
            .filter(other -> haveSameCallee(call.event(), other))
            .toList();
    return !counterparts.isEmpty()
        && counterparts.stream().noneMatch(other -> haveSameDecision(call.event(), other));
  }

  /** A route keeps an id that is a word. */
  private static boolean haveSameCallee(Event first, Event second) {
    return Events.describeRoute(first).equals(Events.describeRoute(second))
        || (first.site().equals(second.site())
            && first.operation().target().equals(second.operation().target()));
  }

  private boolean haveSameDecision(Event first, Event second) {
    Map<String, String> firstRequest = HttpFields.parseRequest(first);
    Map<String, String> secondRequest = HttpFields.parseRequest(second);
    Set<String> firstWords = Tokens.collectWords(firstRequest.values().stream());
    Set<String> secondWords = Tokens.collectWords(secondRequest.values().stream());
    Predicate<String> isEcho =
        word -> !BOOLEANS.contains(word) && firstWords.contains(word) != secondWords.contains(word);
    Map<String, String> firstFields = ResponseShapes.describeResponse(first);
    Map<String, String> secondFields = ResponseShapes.describeResponse(second);
    return ResponseShapes.getStatus(first) == ResponseShapes.getStatus(second)
        && Stream.concat(firstFields.keySet().stream(), secondFields.keySet().stream())
            .filter(name -> !ResponseShapes.isTransportHeader(name))
            .allMatch(
                name -> {
                  String value = firstFields.getOrDefault(name, "");
                  String other = secondFields.getOrDefault(name, "");
                  boolean echoesField =
                      firstRequest.keySet().stream()
                          .filter(field -> findLastWord(field).equals(findLastWord(name)))
                          .anyMatch(
                              field ->
                                  value.equals(firstRequest.get(field))
                                      && other.equals(secondRequest.get(field)));
                  return (echoesField || listWords(value, isEcho).equals(listWords(other, isEcho)))
                      && !takeDifferentBranches(value, other);
                });
  }

  /** A query parameter and a body's field have other prefixes. */
  private static Optional<String> findLastWord(String fieldName) {
    return Tokens.streamWords(fieldName).reduce((earlier, later) -> later);
  }

  private static List<String> listWords(String value, Predicate<String> isEcho) {
    String text = BASE64_RUN.matcher(value).replaceAll(run -> isBase64Id(run.group()) ? "" : "$0");
    return Tokens.streamWords(
            TOKEN.matcher(text).replaceAll(token -> IS_DATA.test(token.group()) ? "" : "$0"))
        .filter(isEcho.negate())
        .toList();
  }

  /** The signs + and / would split such an id into tokens, of which some look like words. */
  private static boolean isBase64Id(String run) {
    return run.length() % 4 == 0
        && CASE_CHANGE.matcher(run).results().count() >= MIN_CASE_CHANGE_COUNT;
  }

  /** Whether one instruction compared both values, with different results, as for a rank. */
  private boolean takeDifferentBranches(String first, String second) {
    return !first.equals(second)
        && streamComparisons(first)
            .anyMatch(
                one ->
                    streamComparisons(second)
                        .anyMatch(
                            other ->
                                one.siteId() == other.siteId() && !haveSameResult(one, other)));
  }

  private Stream<Comparison> streamComparisons(String operand) {
    return result.comparedValues().comparisonsByHit().values().stream()
        .filter(each -> each.left().equals(operand) || each.right().equals(operand));
  }

  private static boolean haveSameResult(Comparison first, Comparison second) {
    return ComparedValues.toBranch(first).outcome() == ComparedValues.toBranch(second).outcome();
  }
}
