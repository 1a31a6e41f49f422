package io.raceproof.agent.http;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.ContentSource;
import io.raceproof.agent.context.ContextHeaders;
import io.raceproof.agent.context.EventContent;
import io.raceproof.agent.context.Joinable;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.EncodedHeaders;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.redaction.EntryCredentials;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.UnreadContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request that an HTTP client sends, whatever the client library. Thread-safe. */
public final class ClientExchange implements Joinable, ContentSource {
  /** A main thread that goes on calling runs a loop, not the start-up. */
  private static final AtomicInteger REMAINING_STARTUP_CALLS = new AtomicInteger(64);

  private static final CallTargets TARGETS = new CallTargets();

  /** What HTTP/2 and gRPC count for each field, beyond the separators of HTTP/1.1. */
  private static final int HTTP2_FIELD_BYTES = 28;

  private final Call call;
  private final boolean startup;
  private final RequestHead head;

  private final BodyCapture requestBody;
  private final BodyCapture responseBody;
  private @Nullable HeaderCapture responseHeaders;
  private Completion outcome = Completion.PENDING;
  private int status;
  private boolean calleeRecorded;
  private boolean bodiesAtCallee;
  private volatile boolean finished;

  /** The request's headers as far as they are known, for the limits of their size. */
  private volatile HeaderCapture sentHeaders;

  private volatile @Nullable Runnable cancelDeferredFinish;

  /** What a hook must do once the response's head has arrived. */
  public enum NextAction {
    NONE,
    /** Copy the body to {@link #getResponseBody()}, then call {@link #finish()}. */
    CAPTURE_BODY,
    /** Fail the call with the library's timeout exception, as the sandbox's schedule demands. */
    THROW_TIMEOUT
  }

  /** A library's request body. */
  public interface BodyWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  public ClientExchange(Call call, RequestHead head) {
    this.call = call;
    this.head = head;
    sentHeaders = head.headers();
    requestBody = new BodyCapture(call.getReservation());
    responseBody = new BodyCapture(call.getReservation());
    startup =
        Thread.currentThread().getName().equals("main")
            && !AgentRuntime.getBackend().isReplay()
            && REMAINING_STARTUP_CALLS.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
    if (AgentRuntime.getBackend().isReplay()) {
      EncodedHeaders headers = head.headers().redactHeaders(Redactor.DISABLED, null);
      call.announce(
          createOperation(
              head.encodeRequest(head.uri(), headers, HttpBody.AT_CALLEE), Bytes.EMPTY));
    }
  }

  /** Returns what a joiner needs, which retains no header or body. */
  public Joinable getCall() {
    return call;
  }

  /**
   * Returns the value of the request's context header. Returns null, having declared a gap, if the
   * server might refuse the request with it. The request must then have no such header.
   */
  public @Nullable String admitContext() {
    String context = call.formatContextHeader();
    HeaderCapture headers = sentHeaders;
    return ContextHeaders.admitHeader(
            context.length() + HTTP2_FIELD_BYTES * headers.getFieldCount(),
            measureHead(headers),
            headers.getFieldCount())
        ? context
        : null;
  }

  /** As {@link #admitContext()}, after the client has added cookies or other {@code headers}. */
  public @Nullable String admitContext(HeaderCapture headers) {
    sentHeaders = headers;
    return admitContext();
  }

  private int measureHead(HeaderCapture headers) {
    return head.uri().length() + headers.getWireBytes();
  }

  /**
   * Puts this call's context into the request's {@code baggage} header, unless only agents have
   * answered at the target. It also removes the context of an earlier call, which a tracing library
   * copies from the request that it handles.
   *
   * @param values the header's values, after every tracing library has set its own
   * @param setter replaces all values, and null removes them. It runs only for a change
   */
  public void writeBaggage(List<String> values, Consumer<@Nullable String> setter) {
    String baggage = values.isEmpty() ? null : String.join(",", values);
    String replacement = formatBaggage(baggage);
    if (!Objects.equals(baggage, replacement)) {
      setter.accept(replacement);
    }
  }

  private synchronized @Nullable String formatBaggage(@Nullable String baggage) {
    if (baggage != null && head.headers().isSigned(Baggage.HEADER_NAME)) {
      return baggage;
    }
    if (AgentRuntime.getBackend().isReplay() || TARGETS.isAlwaysInstrumented(head.target())) {
      return Baggage.removeContext(baggage);
    }
    String context = call.formatContextHeader();
    HeaderCapture headers = sentHeaders;
    // The context is also in its own header.
    return ContextHeaders.fitsHead(
            2 * context.length() + HTTP2_FIELD_BYTES * headers.getFieldCount(),
            measureHead(headers),
            headers.getFieldCount())
        ? Baggage.replaceContext(baggage, context)
        : Baggage.removeContext(baggage);
  }

  public BodyCapture getRequestBody() {
    return requestBody;
  }

  public BodyCapture getResponseBody() {
    return responseBody;
  }

  public synchronized NextAction receiveResponse(int statusCode, HeaderCapture headers) {
    boolean replay = AgentRuntime.getBackend().isReplay();
    if (replay && statusCode == ReplayEnvironment.TIMEOUT_STATUS) {
      emitEvent(Completion.TIMED_OUT);
      return NextAction.THROW_TIMEOUT;
    }
    if (finished) {
      return NextAction.NONE;
    }
    status = statusCode;
    responseHeaders = headers;

    if (!replay) {
      TARGETS.recordResponse(head.target(), statusCode, headers.getContext() != null);
    }
    calleeRecorded = call.receiveReply(headers.getContext()) && !replay && !startup;
    bodiesAtCallee = calleeRecorded && !headers.areBodiesAtCaller();
    responseBody.expectLength(head.allowsResponseBody(statusCode) ? headers.getContentLength() : 0);
    if (responseBody.isComplete()) {
      finish();
      return NextAction.NONE;
    }
    return NextAction.CAPTURE_BODY;
  }

  /**
   * Emits the call. The response's body is what the application consumed: a parser may stop before
   * the end of the stream. Only the first end has an effect.
   */
  public synchronized void finish() {
    responseBody.markEnd();
    emitEvent(responseHeaders == null ? Completion.PENDING : Completion.REPLIED);
  }

  public void fail(Throwable failure) {
    // An exception's methods are the application's code, which must not run under the lock.
    boolean timedOut = isTimeout(failure) || isTimeout(failure.getCause());
    synchronized (this) {
      emitEvent(timedOut ? Completion.TIMED_OUT : Completion.FAILED);
    }
  }

  /**
   * Receives the response of a blocking call, and orders the current task after the callee.
   *
   * @return whether the body must pass through {@link #captureResponseBody}
   */
  public boolean consumeResponse(int statusCode, HeaderCapture headers) {
    boolean capturesBody = receiveResponse(statusCode, headers) == NextAction.CAPTURE_BODY;
    Tracer.join(call);
    finishAtTaskEnd();
    return capturesBody;
  }

  /** Ensures the call's event although the application may never read the response's body. */
  public void finishAtTaskEnd() {
    Task task = Tracer.getCurrentTask();
    if (task != null && !finished) {
      cancelDeferredFinish = task.deferUntilEnd(this::finish);
    }
  }

  public InputStream captureResponseBody(InputStream body) {
    return StreamObservers.observeInput(body, new ResponseObserver(this));
  }

  /**
   * Notes an encoding that a layer below the recorded headers has applied to the request's body.
   */
  public synchronized void noteRequestEncoding(@Nullable String encoding) {
    if (encoding != null && !finished) {
      head.headers().addIfAbsent("content-encoding", encoding);
    }
  }

  /** Lets {@code writer} write the request's whole body to {@code output}, and captures it. */
  public void writeRequestBody(OutputStream output, BodyWriter writer) throws IOException {
    requestBody.reset();
    writer.writeTo(new CapturingOutputStream(output, requestBody));
    requestBody.markEnd();
  }

  @Override
  public void joinInto(Task joiner) {
    call.joinInto(joiner);
  }

  private static boolean isTimeout(@Nullable Throwable failure) {
    return failure != null
        && (failure.getClass().getName().contains("Timeout")
            || "timeout".equals(failure.getMessage()));
  }

  private void emitEvent(Completion completion) {
    if (finished) {
      return;
    }
    finished = true;
    // The callee has recorded its whole response, however much of it arrives.
    outcome = bodiesAtCallee ? Completion.REPLIED : completion;
    try {
      Runnable cancellation = cancelDeferredFinish;
      if (cancellation != null) {
        cancellation.run();
      }

      requestBody.freezeContent();
      responseBody.freezeContent();
      if (!calleeRecorded && !TARGETS.isAlwaysInstrumented(head.target())) {
        AgentRuntime.getBackend().declareCallee(head.target());
      }
      call.finish(this);
    } catch (RuntimeException | Error failure) {
      // Stream wrappers call this method outside any advice.
      AgentRuntime.getBackend().reportFailure("http", failure);
    }
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    EncodedHeaders requestHeaders = head.headers().redactHeaders(redactor, null);

    HttpBody body = getBody(requestBody, head.headers(), redactor);
    Bytes request = head.encodeRequest(redactor.redactText(head.uri()), requestHeaders, body);
    Bytes response = Bytes.EMPTY;
    if (responseHeaders != null && outcome == Completion.REPLIED) {
      EncodedHeaders headers =
          responseHeaders.redactHeaders(redactor, EntryCredentials.Source.RESPONSE_HEADER);
      response =
          RecordedResponse.encodeParts(
              status, headers, getBody(responseBody, responseHeaders, redactor));
    }
    List<Access> accesses =
        startup && outcome == Completion.REPLIED && status < 500
            ? List.of(
                StartupCalls.createAccess(
                    AgentRuntime.getBackend().getOrigin().service(), head.method() + head.uri()))
            : List.of();
    return new EventContent(createOperation(request, response), accesses, List.of());
  }

  @Override
  public boolean isOutsideWrite() {
    return !calleeRecorded && !head.method().equals("GET");
  }

  @Override
  public void discardContent() {
    requestBody.discardContent();
    responseBody.discardContent();
  }

  @Override
  public long estimateBytes() {
    return head.estimateExchangeBytes(responseHeaders)
        + requestBody.estimateBytes()
        + responseBody.estimateBytes();
  }

  private Operation createOperation(Bytes request, Bytes response) {
    return new Operation(Protocol.HTTP, head.target(), request, response, outcome, getHints());
  }

  private Bytes getHints() {
    if (calleeRecorded) {
      return bodiesAtCallee ? Bytes.EMPTY : Operation.INSTRUMENTED_CALLEE_HINT;
    }
    return (outcome != Completion.REPLIED || status >= 500) && TARGETS.isThirdParty(head.target())
        ? Operation.THIRD_PARTY_HINT
        : Bytes.EMPTY;
  }

  /** A body that only the callee stores still names values of this entry's other events. */
  private HttpBody getBody(BodyCapture capture, HeaderCapture headers, Redactor redactor) {
    HttpBody body = capture.toBody(headers, redactor, UnreadContent.PART);
    return bodiesAtCallee ? HttpBody.AT_CALLEE : body;
  }
}
