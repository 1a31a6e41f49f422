package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The ids, other than its trace id, by which a lookup finds an event: those of its messages, and
 * for a call that no agent answered, that of its URI. The latter finds the caller of a request that
 * came through a hop without its context.
 */
public final class LinkIds {
  /** The bits of a callee's id. A collision only makes a search read more batches. */
  public static final long CALLEE_MASK = -1L << 48;

  private LinkIds() {}

  public static LongStream streamIds(Event event) {
    LongStream.Builder ids = LongStream.builder();
    visitIds(event, ids, calleeId -> {});
    return ids.build();
  }

  /** Also passes on the {@link #hashCallee callee} of such a call, unless its method is GET. */
  public static void visitIds(Event event, LongConsumer visitor, LongConsumer calleeVisitor) {
    for (int index = 0; index < event.messages().size(); index++) {
      visitor.accept(event.messages().get(index).messageId());
    }
    if (event.kind() == EventKind.CALL) {
      findUnansweredRequest(event, RecordedRequest::decodeWithoutContent)
          .ifPresent(
              request -> {
                visitor.accept(hashUri(request));
                if (!request.method().equals("GET")) {
                  calleeVisitor.accept(hashCallee(event));
                }
              });
    }
  }

  /** Whether {@code event} is an HTTP call, other than GET, that no agent answered. */
  public static boolean isOutsideWrite(Event event) {
    return event.kind() == EventKind.CALL
        && findUnansweredRequest(event, RecordedRequest::decodeWithoutContent)
            .filter(request -> !request.method().equals("GET"))
            .isPresent();
  }

  public static long hashCallee(Event call) {
    return hashTarget(call.operation().target());
  }

  public static long hashTarget(String target) {
    return Hashing.hashText(target) & CALLEE_MASK;
  }

  public static boolean isCalleeId(long id) {
    return (id & ~CALLEE_MASK) == 0;
  }

  /** Hashes the last path segment with a digit, or else the last one. A proxy keeps both. */
  public static long hashUri(RecordedRequest request) {
    String path = request.getPath();
    int index = path.length() - 1;
    while (index >= 0 && !Character.isDigit(path.charAt(index))) {
      index--;
    }
    index = index < 0 ? path.length() - 1 : index;
    int end = path.indexOf('/', index + 1);
    return Hashing.hashText(
        "call " + path.substring(path.lastIndexOf('/', index) + 1, end < 0 ? path.length() : end));
  }

  /** Returns the request of an HTTP {@code call}, unless an agent answered it. */
  public static Optional<RecordedRequest> findUnansweredRequest(Event call) {
    return findUnansweredRequest(call, RecordedRequest::decode);
  }

  private static Optional<RecordedRequest> findUnansweredRequest(
      Event call, Function<Bytes, RecordedRequest> decoder) {
    return call.operation().seedHints().equals(Operation.INSTRUMENTED_CALLEE_HINT)
        ? Optional.empty()
        : findRequest(call, decoder)
            .filter(request -> request.body().capture() != HttpBody.Capture.AT_CALLEE);
  }

  /** An emitter without the agent may record any bytes. */
  public static Optional<RecordedRequest> findRequest(Event event) {
    return findRequest(event, RecordedRequest::decode);
  }

  private static Optional<RecordedRequest> findRequest(
      Event event, Function<Bytes, RecordedRequest> decoder) {
    try {
      return event.operation().protocol() == Protocol.HTTP
          ? Optional.of(decoder.apply(event.operation().request()))
          : Optional.empty();
    } catch (FormatException otherFormat) {
      return Optional.empty();
    }
  }
}
