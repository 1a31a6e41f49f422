package io.raceproof.replay.plan;

import io.raceproof.oracle.outcome.Messages;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the actors that the outside world started because of another actor, as a gateway sends a
 * webhook for a refund. Such an actor carries an id that did not exist before the other's output.
 *
 * <p>Time alone shows no cause: an independent request may arrive just after a call, and could as
 * well have come first. So {@link OutsideOrder} restricts suspect schedules by time, and this class
 * restricts references by ids. Each errs towards fewer anomalies.
 */
public record OutsideCauses(ReplayPlan plan) {
  private static final Pattern WORD = Pattern.compile("[\\w-]++");

  /** Too irregular for a constant, an amount or a date. */
  private static final Pattern RANDOM_ID =
      Pattern.compile("(?!\\d{4}-\\d\\d-\\d\\dT)(?=(?:.*?\\d[A-Za-z]){2})(?=.*[A-Za-z]\\d).{12,}");

  static final Pattern ID_FIELD = Pattern.compile(".*(?:[._](?i:id)|[a-z]Id)");
  private static final Pattern ID_VALUE = Pattern.compile("(?=.*\\d)[\\w-]{4,}");

  /** The request or the reply of an event. */
  private record Exchange(Event event, boolean reply) {
    long getMicros() {
      return reply ? event.position().endMicros() : event.position().startMicros();
    }
  }

  /** Whether {@code order} runs no actor before one that caused it. */
  public boolean allowsOrder(List<Integer> order) {
    for (int index = 0; index < order.size(); index++) {
      for (int later : order.subList(index + 1, order.size())) {
        if (isCausedBy(order.get(index), later)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isCausedBy(int actor, int cause) {
    if (!(plan.actors() instanceof ActorSet.Traces)) {
      return false;
    }
    Event root = plan.actors().roots().get(actor);
    List<Event> causeEvents = plan.eventsByActor().get(cause);
    return carriesAllocatedId(actor, cause)
        || findFirstExchanges(root).entrySet().stream()
            .anyMatch(
                first ->
                    causeEvents.contains(first.getValue().event)
                        && issuesId(first.getValue(), first.getKey())
                        && !Events.isCertainlyBefore(
                            root.position().startMicros(),
                            root,
                            first.getValue().event.position().startMicros(),
                            first.getValue().event));
  }

  /**
   * Whether the request of {@code actor} names the contested key by an id that a store allocated to
   * {@code cause}, which had then sent it to a third party.
   */
  private boolean carriesAllocatedId(int actor, int cause) {
    return CarriedId.find(plan, actor)
        .filter(carried -> carried.owner() == cause && !hasWord(carried.allocation(), carried.id()))
        .filter(carried -> ID_VALUE.matcher(carried.id()).matches())
        .filter(carried -> streamEchoedWords(actor, cause).anyMatch(carried.id()::equals))
        .isPresent();
  }

  /**
   * Returns the pair's order if one request may be a third party's answer to the other's call,
   * although no id shows that. It repeats an id of that call, and either the caller's own request
   * lacks that id, or it names the record that the caller has yet to create.
   */
  Optional<List<Integer>> findCallbackOrder() {
    if (!(plan.actors() instanceof ActorSet.Traces) || !plan.issueOrder().isEmpty()) {
      return Optional.empty();
    }
    return Stream.of(List.of(0, 1), List.of(1, 0))
        .filter(order -> allowsOrder(List.of(order.get(1), order.get(0))))
        .filter(order -> mayBeCallback(order.get(1), order.get(0)))
        .findFirst();
  }

  private boolean mayBeCallback(int actor, int cause) {
    Event root = plan.actors().roots().get(actor);
    Event causeRoot = plan.actors().roots().get(cause);
    if (root.site().equals(causeRoot.site()) || Messages.hasSafeMethod(root)) {
      return false;
    }
    Set<String> keyWords = collectKeyWords(plan);
    boolean missesRecord =
        streamContestedEvents(actor).anyMatch(Events::findsNothing)
            || (streamContestedEvents(cause).anyMatch(Events::isInsert)
                && streamContestedEvents(actor)
                    .allMatch(event -> Events.isWrite(event) && !Events.isInsert(event)));
    return streamEchoedWords(actor, cause)
        .anyMatch(
            word ->
                (missesRecord && keyWords.contains(word))
                    || (ID_VALUE.matcher(word).matches() && !hasWord(causeRoot, word)));
  }

  /**
   * Streams the words with a digit that the request of {@code actor} shares with a call to a third
   * party, which {@code cause} may have sent before it.
   */
  private Stream<String> streamEchoedWords(int actor, int cause) {
    Event root = plan.actors().roots().get(actor);
    return plan.eventsByActor().get(cause).stream()
        .filter(
            call ->
                call.kind() == EventKind.CALL
                    && plan.recording().findCalleeEntry(call).isEmpty()
                    && !Events.isReadingCall(call, plan.declarations())
                    && !Events.isCertainlyBefore(
                        root.position().startMicros(), root, call.position().startMicros(), call))
        .flatMap(
            call ->
                Stream.of(
                    new Exchange(call, /* reply= */ false), new Exchange(call, /* reply= */ true)))
        .flatMap(OutsideCauses::streamWords)
        .filter(word -> word.chars().anyMatch(Character::isDigit) && hasWord(root, word));
  }

  private Stream<Event> streamContestedEvents(int actor) {
    return plan.eventsByActor().get(actor).stream()
        .filter(
            event ->
                event.accesses().stream()
                    .anyMatch(access -> access.resource().overlaps(plan.contested())));
  }

  static Set<String> collectKeyWords(ReplayPlan plan) {
    return WORD.matcher(plan.contested().key())
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  static boolean hasWord(Event event, String word) {
    return streamWords(new Exchange(event, /* reply= */ false)).anyMatch(word::equals);
  }

  /** Returns, for each id in the request of {@code root}, where another trace first has it. */
  private Map<String, Exchange> findFirstExchanges(Event root) {
    List<String> ids =
        streamWords(new Exchange(root, /* reply= */ false))
            .filter(ID_VALUE.asMatchPredicate())
            .toList();
    Map<String, Exchange> exchangesById = new HashMap<>();
    plan.recording()
        .streamEvents()
        .filter(event -> event.position().traceId() != root.position().traceId() && !ids.isEmpty())
        .flatMap(
            event ->
                Stream.of(
                    new Exchange(event, /* reply= */ false),
                    new Exchange(event, /* reply= */ true)))
        .sorted(Comparator.comparingLong(Exchange::getMicros))
        .forEach(
            exchange ->
                streamWords(exchange)
                    .filter(Set.copyOf(ids)::contains)
                    .forEach(id -> exchangesById.putIfAbsent(id, exchange)));
    return exchangesById;
  }

  /** Whether the actor generated {@code id} for an output, or the callee of one did. */
  private boolean issuesId(Exchange exchange, String id) {
    Event output = exchange.event;
    boolean call =
        output.kind() == EventKind.CALL
            && !RecordedRequest.decode(output.operation().request()).method().equals("GET")
            && Events.findDependencyKind(output, plan.declarations()) != Dependency.Kind.QUERY;
    return exchange.reply
        ? call && listReplyIds(output).contains(id)
        : RANDOM_ID.matcher(id).matches()
            && (call || Events.isWrite(output) || Events.isPublish(output));
  }

  /** Lists the ids in the reply to {@code call} that its request lacks. */
  public static List<String> listReplyIds(Event call) {
    Stream<String> namedIds =
        HttpFields.parseResponse(call).entrySet().stream()
            .filter(field -> ID_FIELD.matcher(field.getKey()).matches())
            .map(Map.Entry::getValue)
            .filter(ID_VALUE.asMatchPredicate());
    Set<String> sent =
        streamWords(new Exchange(call, /* reply= */ false)).collect(Collectors.toSet());
    return Stream.concat(
            namedIds,
            streamWords(new Exchange(call, /* reply= */ true)).filter(RANDOM_ID.asMatchPredicate()))
        .filter(id -> !sent.contains(id))
        .distinct()
        .toList();
  }

  private static Stream<String> streamWords(Exchange exchange) {
    Event event = exchange.event;
    Bytes content = exchange.reply ? event.operation().response() : event.operation().request();
    Collection<String> texts =
        event.operation().protocol() != Protocol.HTTP || content.isEmpty()
            ? List.of(content.toUtf8())
            : (exchange.reply ? HttpFields.parseResponse(event) : HttpFields.parseRequest(event))
                .values();
    return texts.stream().flatMap(text -> WORD.matcher(text).results()).map(MatchResult::group);
  }
}
