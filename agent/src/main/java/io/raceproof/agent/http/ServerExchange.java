package io.raceproof.agent.http;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.ContentSource;
import io.raceproof.agent.context.ContextHeaders;
import io.raceproof.agent.context.Entry;
import io.raceproof.agent.context.EventContent;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.EncodedHeaders;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.http.W3cTraceIds;
import io.raceproof.redaction.EntryCredentials;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.UnreadContent;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One request that an HTTP server handles, whatever the server library. Thread-safe. */
public final class ServerExchange implements ContentSource {
  /** Marks a response whose entry may lack the request's body, so that the caller records both. */
  static final String BODIES_HEADER_NAME = "raceproof-bodies";

  private final RequestHead head;
  private final Entry entry;
  private final boolean callerInstrumented;
  private final BodyCapture requestBody;
  private final BodyCapture responseBody;
  private @Nullable HeaderCapture responseHeaders;

  /** Set once, with the entry's redactor, which publishes it. */
  private @Nullable RedactedHead redactedHead;

  private int status;
  private int dispatchCount;
  private boolean finished;

  /** {@code uri} is valid while the entry's credentials have {@code revision}. */
  private record RedactedHead(EncodedHeaders headers, String uri, Object revision) {}

  /** One run of the server's handler. An asynchronous exchange has several. */
  public record Dispatch(ServerExchange exchange, Activation activation) implements AutoCloseable {
    @Override
    public void close() {
      activation.close();
      exchange.exitDispatch();
    }
  }

  /** Starts the entry. The caller activates and ends {@link #getTask()}. */
  public ServerExchange(RequestHead head) {
    this(head, "");
  }

  /** {@code routePrefix} is the path for which the service registered the request's handler. */
  public ServerExchange(RequestHead head, String routePrefix) {
    this.head = head;
    HeaderCapture headers = head.headers();
    String context = headers.getContext();
    String relayedContext = headers.getRelayedContext();
    String endpoint = head.inferEndpoint(routePrefix);
    long requestBytes = head.estimateExchangeBytes(null) + BodyCapture.UNRESERVED_BYTES;
    entry =
        context == null && relayedContext != null
            ? Entry.startRelayedRequest(
                relayedContext, endpoint, requestBytes, this::createRedactor)
            : Entry.startRequest(context, endpoint, requestBytes, this::createRedactor);
    callerInstrumented = entry.hasDirectCaller();
    requestBody = new BodyCapture(entry.getReservation());
    responseBody = new BodyCapture(entry.getReservation());
    requestBody.expectLength(headers.isChunked() ? -1 : Math.max(0, headers.getContentLength()));
  }

  public Task getTask() {
    return entry.getTask();
  }

  public BodyCapture getRequestBody() {
    return requestBody;
  }

  public BodyCapture getResponseBody() {
    return responseBody;
  }

  /** Makes the entry's task current, for a server that may {@link #complete} on any thread. */
  public synchronized Dispatch enterDispatch() {
    dispatchCount++;
    return new Dispatch(this, Tracer.activate(getTask()));
  }

  /** Emits the entry, and ends its task as soon as no dispatch runs. */
  public synchronized void complete() {
    finish();
    if (dispatchCount == 0) {
      getTask().end();
    }
  }

  public synchronized boolean hasResponded() {
    return responseHeaders != null;
  }

  private synchronized void exitDispatch() {
    if (--dispatchCount == 0 && finished) {
      getTask().end();
    }
  }

  /**
   * Records the response's head just before it is sent, and adds the context through {@code
   * setHeader} if the caller is instrumented. A null value removes a header. Only the first call
   * has an effect.
   */
  public void respond(
      int statusCode, HeaderCapture headers, BiConsumer<String, @Nullable String> setHeader) {
    CausalContext context;
    synchronized (this) {
      if (responseHeaders != null) {
        return;
      }
      status = statusCode;
      responseHeaders = headers;
      context = entry.respond();
    }
    // A gateway copies the headers of its upstream's response.
    if (headers.getContext() != null) {
      setHeader.accept(CausalContext.HEADER_NAME, null);
      setHeader.accept(BODIES_HEADER_NAME, null);
    }
    String header = callerInstrumented ? ContextHeaders.formatHeader(context) : null;
    if (header != null
        && ContextHeaders.admitHeader(
            header.length(), headers.getWireBytes(), headers.getFieldCount())) {
      setHeader.accept(CausalContext.HEADER_NAME, header);
      if (!requestBody.isComplete()) {
        setHeader.accept(BODIES_HEADER_NAME, "caller");
      }
    }
  }

  /**
   * Emits the entry once the whole response is written, because the client may go on while the
   * handler still works. An unread request body is captured only at the handler's return.
   */
  public synchronized void endResponse() {
    if (hasResponded() && requestBody.isComplete()) {
      finish();
    }
  }

  /** Emits the entry: as failed if there was no response. Only the first call has an effect. */
  public synchronized void finish() {
    if (finished) {
      return;
    }
    finished = true;
    try {
      responseBody.markEnd();
      requestBody.freezeContent();
      responseBody.freezeContent();
      entry.finish(this);
    } catch (RuntimeException | Error failure) {
      // Stream wrappers call this method outside any advice.
      AgentRuntime.getBackend().reportFailure("http", failure);
    }
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    RedactedHead redacted = Objects.requireNonNull(redactedHead);
    HttpBody body = requestBody.toBody(head.headers(), redactor, UnreadContent.REQUEST);
    String uri =
        redactor.getCredentials().hasRevision(redacted.revision)
            ? redacted.uri
            : redactor.redactText(head.uri());
    Bytes request = head.encodeRequest(uri, redacted.headers, body);
    Bytes response = Bytes.EMPTY;
    if (responseHeaders != null) {
      EncodedHeaders headers =
          responseHeaders.redactHeaders(redactor, EntryCredentials.Source.RESPONSE_HEADER);
      if (redactor.isLogin()) {
        redactor.addBareToken(responseBody.getContent());
      }
      response =
          RecordedResponse.encodeParts(
              status, headers, responseBody.toBody(responseHeaders, redactor, UnreadContent.PART));
      if (head.allowsResponseBody(status)
          && responseBody.isShorterThan(responseHeaders.getContentLength())) {
        redactor.getCredentials().markUnread(UnreadContent.PART);
      }
    } else {
      redactor.getCredentials().markUnread(UnreadContent.ABSENT_RESPONSE);
    }
    Completion completion = responseHeaders == null ? Completion.FAILED : Completion.REPLIED;
    CausalContext sender = entry.getUnlinkedSender();
    Bytes hints =
        callerInstrumented || sender != null
            ? Bytes.EMPTY
            : W3cTraceIds.encodeHint(head.headers().getTraceParent());
    return new EventContent(
        MessageSenders.addSenderContext(
            new Operation(Protocol.HTTP, head.target(), request, response, completion, hints),
            sender));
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

  private Redactor createRedactor() {
    Redactor redactor =
        AgentRuntime.getProcessRedactor().createForRequest(head.method(), head.getPath());
    EncodedHeaders headers =
        head.headers().redactHeaders(redactor, EntryCredentials.Source.REQUEST_HEADER);
    // The request names the secrets that the entry's keys and rows hold without a name.
    Object revision = redactor.getCredentials().getRevision();
    redactedHead = new RedactedHead(headers, redactor.redactText(head.uri()), revision);
    requestBody.redactIfComplete(head.headers(), redactor);
    return redactor;
  }
}
