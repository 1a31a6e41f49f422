package io.raceproof.analysis.trace;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.W3cTraceIds;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A trace that may be the child of {@code call}: its {@code root} started inside that call, which
 * no agent answered, so a hop may have dropped the context. Under heavy traffic most requests start
 * inside some call to a third party, so time alone makes no link probable. A request is never taken
 * for the child of its own endpoint.
 *
 * @param probable whether the root repeats the call's request, or writes and either fills the
 *     call's time or has its context or W3C trace id. Otherwise it only lies inside the call
 */
public record LostLink(Event call, Event root, boolean probable) {
  /** A hop's own work is taken to last at most this long, or as long as its callee's. */
  private static final long MAX_HOP_MICROS = 50_000;

  private static final int MAX_SEARCHED_BYTES = 8192;
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\d-]++");
  private static final Pattern ID = Pattern.compile("(?=.*\\d).{3,}");

  /**
   * Lists the calls in {@code traces} that may have caused the request or delivery {@code child}.
   */
  public static List<LostLink> listLinks(Trace child, Collection<Trace> traces, long keyHash) {
    Event root = child.findRootEntry().orElse(null);
    if (root == null || root.operation().protocol() == Protocol.JOB) {
      return List.of();
    }
    List<LostLink> links = new ArrayList<>();
    for (Trace parent : traces) {
      if (parent.traceId() != child.traceId() && !explainsRoot(parent, root)) {
        for (Event call : parent.events()) {
          if (call.kind() == EventKind.CALL && copiesContext(root, call)) {
            links.add(new LostLink(call, root, true));
          } else if (call.kind() == EventKind.CALL
              && startsInside(root, call)
              && parent.events().stream()
                  .noneMatch(event -> event.getPath().isInside(call.getPath()))) {
            judgeLink(parent, call, child, keyHash).ifPresent(links::add);
          }
        }
      }
    }
    return links;
  }

  /** Returns the method, address and generalized path of the call. */
  public String describeHop() {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return request.method()
        + " "
        + call.operation().target()
        + KeyPattern.inferPattern(request.getPath());
  }

  /** Whether a hop sent {@code root} with the context of {@code call}, beside another request. */
  private static boolean copiesContext(Event root, Event call) {
    return root.operation().protocol() == Protocol.HTTP
        && MessageSenders.findSender(root).equals(Optional.of(call.getId()));
  }

  /** Whether {@code parent} runs the endpoint of {@code root} itself, or published its message. */
  private static boolean explainsRoot(Trace parent, Event root) {
    List<Long> messageIds = listMessageIds(root);
    return parent.events().stream()
        .anyMatch(
            event ->
                (event.site().service().equals(root.site().service())
                        && event.site().endpoint().equals(root.site().endpoint()))
                    || (!messageIds.isEmpty()
                        && !Collections.disjoint(listMessageIds(event), messageIds)));
  }

  private static List<Long> listMessageIds(Event event) {
    return event.messages().stream().map(MessageLink::messageId).toList();
  }

  private static boolean startsInside(Event root, Event call) {
    long uncertaintyMicros = root.getUncertaintyMicros(call);
    long startMicros = root.position().startMicros();
    return startMicros >= call.position().startMicros() - uncertaintyMicros
        && startMicros <= call.position().endMicros() + uncertaintyMicros;
  }

  private static Optional<LostLink> judgeLink(Trace parent, Event call, Trace child, long keyHash) {
    Event root = child.findRootEntry().orElseThrow();
    RecordedRequest sent = LinkIds.findUnansweredRequest(call).orElse(null);
    if (sent == null) {
      return Optional.empty();
    }
    if (LinkIds.findRequest(root).filter(received -> repeatsRequest(sent, received)).isPresent()) {
      return Optional.of(new LostLink(call, root, true));
    }
    long endMicros = findEndMicros(child, root);
    Optional<String> w3cTraceId = W3cTraceIds.findId(root);
    boolean sameTrace =
        MessageSenders.findSender(root).equals(Optional.of(call.getId()))
            || (w3cTraceId.isPresent()
                && w3cTraceId.equals(parent.findRootEntry().flatMap(W3cTraceIds::findId)));
    if (endMicros > call.position().endMicros() + root.getUncertaintyMicros(call)) {
      return Optional.empty();
    }
    if (!sameTrace && !shareId(call, child, keyHash)) {
      // A hop may translate every id, but a GET is not taken to cause a request that races.
      return Optional.of(new LostLink(call, root, false))
          .filter(unused -> !sent.method().equals("GET"));
    }
    long childMicros = endMicros - root.position().startMicros();
    long hopMicros = call.position().endMicros() - call.position().startMicros() - childMicros;
    boolean writes = streamAccesses(child).anyMatch(access -> access.type().isWrite());
    return Optional.of(
        new LostLink(
            call,
            root,
            writes && (sameTrace || hopMicros <= Math.max(childMicros, MAX_HOP_MICROS))));
  }

  /** A proxy may add or remove a prefix. Without an id in the URI, the bodies must be equal. */
  private static boolean repeatsRequest(RecordedRequest sent, RecordedRequest received) {
    return sent.method().equals(received.method())
        && (sent.uri().endsWith(received.uri()) || received.uri().endsWith(sent.uri()))
        && sent.getPath().length() > 1
        && received.getPath().length() > 1
        && (sent.body().equals(received.body())
            || splitWords(received.uri()).anyMatch(ID.asMatchPredicate()));
  }

  /** A delivery's entry may last until the next poll, so its last command counts. */
  private static long findEndMicros(Trace child, Event root) {
    return root.messages().isEmpty()
        ? root.position().endMicros()
        : child.events().stream()
            .filter(event -> event.kind() == EventKind.COMMAND && !event.accesses().isEmpty())
            .mapToLong(event -> event.position().endMicros())
            .reduce(root.position().startMicros(), Math::max);
  }

  /** The last word of the contested key is an id even without a digit. */
  private static boolean shareId(Event call, Trace child, long keyHash) {
    Set<String> keyIds =
        streamAccesses(child)
            .filter(access -> access.resource().hashKey() == keyHash)
            .flatMap(
                access ->
                    splitWords(access.resource().key()).reduce((first, last) -> last).stream())
            .collect(Collectors.toSet());
    Set<String> sentWords = streamWords(call).collect(Collectors.toSet());
    return streamWords(child.findRootEntry().orElseThrow())
        .anyMatch(
            word ->
                sentWords.contains(word) && (keyIds.contains(word) || ID.matcher(word).matches()));
  }

  private static Stream<Access> streamAccesses(Trace trace) {
    return trace.events().stream().flatMap(event -> event.accesses().stream());
  }

  private static Stream<String> streamWords(Event event) {
    return splitWords(
        LinkIds.findRequest(event)
            .map(request -> request.uri() + " " + decodePrefix(request.body().content()))
            .orElseGet(() -> decodePrefix(event.operation().request())));
  }

  private static String decodePrefix(Bytes bytes) {
    return new String(
        bytes.unwrap(), 0, Math.min(bytes.length(), MAX_SEARCHED_BYTES), StandardCharsets.UTF_8);
  }

  private static Stream<String> splitWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group);
  }
}
