package io.raceproof.agent.hook.grpc;

import static io.raceproof.agent.context.AgentRuntime.runGuarded;
import static io.raceproof.agent.hook.grpc.GrpcAdvice.LIBRARY;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.context.Task;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.hook.guava.FutureCompletions;
import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One outgoing unary call. Like any {@link ClientCall}, it is not thread-safe. */
final class TracedClientCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
  private static final Metadata.Key<String> CONTEXT_KEY =
      MetadataCapture.createKey(CausalContext.HEADER_NAME);

  private final MethodDescriptor<Q, R> method;
  private final String authority;

  /** A blocking stub runs the listener on the calling thread, as part of the calling task. */
  private final boolean blocking;

  private @Nullable ResponseListener listener;

  TracedClientCall(
      ClientCall<Q, R> call, MethodDescriptor<Q, R> method, CallOptions options, String authority) {
    super(call);
    this.method = method;
    this.authority = authority;
    Executor executor = options.getExecutor();
    blocking = executor != null && executor.getClass().getName().endsWith("ThreadlessExecutor");
  }

  @Override
  public void start(Listener<R> responseListener, Metadata headers) {
    runGuarded(LIBRARY, () -> listener = beginExchange(responseListener, headers));
    super.start(listener == null ? responseListener : listener, headers);
  }

  @Override
  public void sendMessage(Q message) {
    if (listener != null) {
      BodyCapture body = listener.exchange.getRequestBody();
      runGuarded(
          LIBRARY, () -> MessageType.captureMessage(method.getRequestMarshaller(), message, body));
    }
    super.sendMessage(message);
  }

  private @Nullable ResponseListener beginExchange(Listener<R> delegate, Metadata headers) {
    Call call = Call.begin();
    if (call == null) {
      return null;
    }
    String target = RequestHead.formatTarget(authority, 443);
    RequestHead head = MetadataCapture.describeRequest(target, method, headers);
    ClientExchange exchange = new ClientExchange(call, head);
    MetadataCapture.setHeader(headers, CausalContext.HEADER_NAME, exchange.admitContext());
    exchange.writeBaggage(
        MetadataCapture.listValues(headers, Baggage.HEADER_NAME),
        value -> MetadataCapture.setHeader(headers, Baggage.HEADER_NAME, value));
    return new ResponseListener(delegate, exchange);
  }

  /** gRPC calls its methods one at a time. */
  private final class ResponseListener extends SimpleForwardingClientCallListener<R> {
    final ClientExchange exchange;
    private final @Nullable Task task = blocking ? null : Tracer.forkCurrentTask();
    private final HeaderCapture capture = new HeaderCapture();
    private String schemaHeader = "";

    ResponseListener(Listener<R> delegate, ClientExchange exchange) {
      super(delegate);
      this.exchange = exchange;
    }

    @Override
    public void onHeaders(Metadata headers) {
      try (Activation ignored = activateTask()) {
        runGuarded(LIBRARY, () -> MetadataCapture.addHeaders(capture, headers));
        super.onHeaders(headers);
      }
    }

    @Override
    public void onMessage(R message) {
      try (Activation ignored = activateTask()) {
        runGuarded(
            LIBRARY,
            () -> {
              schemaHeader = MessageType.getSchemaHeader(method.getResponseMarshaller());
              MessageType.captureMessage(
                  method.getResponseMarshaller(), message, exchange.getResponseBody());
            });
        super.onMessage(message);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      try (Activation ignored = activateTask()) {
        runGuarded(LIBRARY, () -> endExchange(status, trailers));
        FutureCompletions.runCompletion(exchange.getCall(), () -> super.onClose(status, trailers));
      } finally {
        if (task != null) {
          runGuarded(LIBRARY, task::end);
        }
      }
    }

    private @Nullable Activation activateTask() {
      return blocking ? null : Tracer.activateWorker(task);
    }

    /** Without a context, these statuses may come from the channel and not from the callee. */
    private void endExchange(Status status, Metadata trailers) {
      Status.Code code = status.getCode();
      boolean mayBeLocal = !trailers.containsKey(CONTEXT_KEY);
      if (mayBeLocal && code == Status.Code.DEADLINE_EXCEEDED) {
        exchange.fail(new TimeoutException());
      } else if (mayBeLocal && (code == Status.Code.UNAVAILABLE || code == Status.Code.CANCELLED)) {
        exchange.fail(status.asException());
      } else {
        capture.add(GrpcMapping.SCHEMA_HEADER, schemaHeader);
        MetadataCapture.addTrailers(capture, status, trailers);
        exchange.receiveResponse(GrpcMapping.toHttpStatus(code.value()), capture);
        exchange.finish();
        Tracer.join(exchange);
      }
    }
  }
}
