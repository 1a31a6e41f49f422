package io.raceproof.replay.plan;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the recording shows of an unwatched hop that handled {@code sender}, a call or a publish.
 * The hop cannot run in a sandbox. Its outputs are known for its recorded inputs, and for others
 * only where it passed a message on unchanged, as a proxy does, or only put it into an envelope.
 */
public record Relay(Recording recording, Event sender) {

  /** Returns the hop's requests to watched services, in path order. */
  public List<Event> listEntries() {
    return recording.getEntryPoints().listEntries(sender);
  }

  /** Whether the replayed {@code live} gives the hop the input that {@code sender} gave it. */
  public boolean isRepeatedBy(Event live) {
    return sender.kind() == EventKind.CALL
        ? HttpFields.parseRequest(live).equals(HttpFields.parseRequest(sender))
        : describeMessage(live).equals(describeMessage(sender));
  }

  private static String describeMessage(Event publish) {
    return StoreDrivers.getBrokerDriver(publish).describeOperation(publish);
  }

  /**
   * Returns the request that {@code entry} gets when the hop receives the call {@code live}, if the
   * hop changed no more of the recorded call than its headers and a prefix of its path.
   */
  public Optional<Bytes> forwardRequest(Event entry, Event live) {
    if (sender.kind() != EventKind.CALL) {
      return Optional.empty();
    }
    RecordedRequest sent = decodeRequest(sender);
    RecordedRequest received = decodeRequest(entry);
    RecordedRequest request = decodeRequest(live);
    if (!sent.method().equals(received.method()) || !sent.body().equals(received.body())) {
      return Optional.empty();
    }
    List<HttpHeader> headers =
        received.headers().stream()
            .map(
                header ->
                    sent.headers().contains(header)
                        ? new HttpHeader(
                            header.name(),
                            HttpHeader.findValue(request.headers(), header.name())
                                .orElse(header.value()))
                        : header)
            .toList();
    return rewriteUri(request.uri(), sent.uri(), received.uri())
        .map(uri -> new RecordedRequest(request.method(), uri, headers, request.body()).encode());
  }

  private static Optional<String> rewriteUri(String uri, String sent, String received) {
    if (received.endsWith(sent)) {
      return Optional.of(received.substring(0, received.length() - sent.length()) + uri);
    }
    return Optional.of(sent.substring(0, Math.max(0, sent.length() - received.length())))
        .filter(prefix -> sent.equals(prefix + received) && uri.startsWith(prefix + "/"))
        .map(prefix -> uri.substring(prefix.length()));
  }

  /**
   * Returns the reply that the sender gets if the only entry point answers as {@code result} does.
   * It is known only if every recorded reply on the sender's route is its entry point's response in
   * one {@link Envelope}, and the hop has passed on each header that {@code result} changes.
   */
  public Optional<Operation> forwardResponse(Event result) {
    return findCommonEnvelope()
        .filter(unused -> Events.isHttpExchange(result) && !changesDroppedHeader(result))
        .map(envelope -> envelope.wrapResponse(decodeResponse(result)).encode())
        .map(response -> result.operation().withContent(Bytes.EMPTY, response, Bytes.EMPTY));
  }

  /** Whether {@link #forwardResponse} can follow a change. */
  public boolean forwardsResponse() {
    return findCommonEnvelope().isPresent();
  }

  private Optional<Envelope> findCommonEnvelope() {
    if (sender.kind() != EventKind.CALL || sender.operation().completion() != Completion.REPLIED) {
      return Optional.empty();
    }
    return findEnvelope()
        .filter(
            envelope ->
                recording
                    .streamEvents()
                    .filter(
                        call ->
                            call.kind() == EventKind.CALL
                                && call.operation().completion() == Completion.REPLIED
                                && Events.describeRoute(call).equals(Events.describeRoute(sender)))
                    .map(call -> new Relay(recording, call).findEnvelope())
                    .allMatch(Optional.of(envelope)::equals));
  }

  /** An empty body shows nothing, since a hop may send one whatever its callee answers. */
  private Optional<Envelope> findEnvelope() {
    List<Event> entries = listEntries();
    return entries.size() == 1
            && EntryPoints.isAwaited(entries.get(0), sender)
            && hasReplyBody()
            && Events.isHttpExchange(entries.get(0))
        ? Envelope.find(decodeResponse(sender), decodeResponse(entries.get(0)))
        : Optional.empty();
  }

  private boolean changesDroppedHeader(Event result) {
    Map<String, String> replied = ResponseShapes.describeHeaders(sender);
    Map<String, String> changed = ResponseShapes.describeHeaders(result);
    return ResponseShapes.describeHeaders(listEntries().get(0)).entrySet().stream()
        .anyMatch(
            recorded ->
                !recorded.getValue().equals(replied.get(recorded.getKey()))
                    && !recorded.getValue().equals(changed.get(recorded.getKey())));
  }

  /** Whether the sender's reply has a body, which may depend on all of the hop's inputs. */
  public boolean hasReplyBody() {
    return sender.kind() == EventKind.CALL
        && Events.isHttpExchange(sender)
        && !RecordedResponse.decode(sender.operation().response()).body().content().isEmpty();
  }

  /** Compares the statuses, the bodies' fields, and the headers that a handler decides. */
  public static boolean haveEqualResponses(Event first, Event second) {
    if (!Events.isHttpExchange(first) || !Events.isHttpExchange(second)) {
      return Events.isHttpExchange(first) == Events.isHttpExchange(second);
    }
    return Envelope.find(decodeResponse(first), decodeResponse(second))
            .equals(Optional.of(Envelope.NONE))
        && ResponseShapes.describeHeaders(first).equals(ResponseShapes.describeHeaders(second));
  }

  private static RecordedResponse decodeResponse(Event event) {
    return RecordedResponse.decode(event.operation().response());
  }

  private static RecordedRequest decodeRequest(Event event) {
    return RecordedRequest.decode(event.operation().request());
  }
}
