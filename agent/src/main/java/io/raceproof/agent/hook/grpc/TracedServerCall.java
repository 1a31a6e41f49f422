package io.raceproof.agent.hook.grpc;

import static io.raceproof.agent.context.AgentRuntime.runGuarded;
import static io.raceproof.agent.hook.grpc.GrpcAdvice.LIBRARY;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.payload.protobuf.GrpcMapping;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One incoming unary call. The response leaves at {@link #close}, so the context is a trailer. Like
 * any {@link ServerCall}, it is not thread-safe; its listener shares only the exchange with it.
 */
final class TracedServerCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
  private final ServerExchange exchange;
  private final HeaderCapture capture = new HeaderCapture();
  private String schemaHeader = "";

  TracedServerCall(ServerCall<Q, R> call, ServerExchange exchange) {
    super(call);
    this.exchange = exchange;
  }

  Listener<Q> startHandler(ServerCallHandler<Q, R> handler, Metadata headers) {
    exchange.getTask().nameRoute("/" + getMethodDescriptor().getFullMethodName());
    AtomicReference<Listener<Q>> listener = new AtomicReference<>();
    dispatchCallback(() -> listener.set(handler.startCall(this, headers)));
    return new RequestListener(Objects.requireNonNull(listener.get()));
  }

  @Override
  public void sendHeaders(Metadata headers) {
    runGuarded(LIBRARY, () -> MetadataCapture.addHeaders(capture, headers));
    super.sendHeaders(headers);
  }

  @Override
  public void sendMessage(R message) {
    runGuarded(
        LIBRARY,
        () -> {
          Marshaller<R> marshaller = getMethodDescriptor().getResponseMarshaller();
          schemaHeader = MessageType.getSchemaHeader(marshaller);
          MessageType.captureMessage(marshaller, message, exchange.getResponseBody());
        });
    super.sendMessage(message);
  }

  @Override
  public void close(Status status, Metadata trailers) {
    runGuarded(
        LIBRARY,
        () -> {
          capture.add(GrpcMapping.SCHEMA_HEADER, schemaHeader);
          endExchange(status, trailers, capture);
        });
    super.close(status, trailers);
  }

  private void endExchange(Status status, Metadata trailers, HeaderCapture headers) {
    MetadataCapture.addTrailers(headers, status, trailers);
    exchange.respond(
        GrpcMapping.toHttpStatus(status.getCode().value()),
        headers,
        (name, value) -> MetadataCapture.setHeader(trailers, name, value));
    exchange.complete();
  }

  private void dispatchCallback(Runnable callback) {
    try (ServerExchange.Dispatch ignored = exchange.enterDispatch()) {
      callback.run();
    } catch (RuntimeException | Error failure) {
      // The server answers UNKNOWN without calling close.
      runGuarded(
          LIBRARY,
          () -> {
            HeaderCapture headers = new HeaderCapture();
            headers.add(GrpcMapping.SCHEMA_HEADER, "");
            endExchange(Status.UNKNOWN, new Metadata(), headers);
          });
      throw failure;
    }
  }

  private final class RequestListener extends SimpleForwardingServerCallListener<Q> {
    RequestListener(Listener<Q> delegate) {
      super(delegate);
    }

    @Override
    public void onMessage(Q message) {
      Marshaller<Q> marshaller = getMethodDescriptor().getRequestMarshaller();
      runGuarded(
          LIBRARY,
          () -> MessageType.captureMessage(marshaller, message, exchange.getRequestBody()));
      dispatchCallback(() -> super.onMessage(message));
    }

    @Override
    public void onHalfClose() {
      dispatchCallback(super::onHalfClose);
    }

    @Override
    public void onReady() {
      dispatchCallback(super::onReady);
    }

    @Override
    public void onComplete() {
      dispatchCallback(super::onComplete);
    }

    @Override
    public void onCancel() {
      dispatchCallback(super::onCancel);
      runGuarded(LIBRARY, exchange::complete);
    }
  }
}
