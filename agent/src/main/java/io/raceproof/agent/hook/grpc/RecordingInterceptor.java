package io.raceproof.agent.hook.grpc;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.ServerExchange;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Starts an entry for each unary call that a server receives. Stateless. */
final class RecordingInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> PREVIOUS_ATTEMPTS =
      MetadataCapture.createKey("grpc-previous-rpc-attempts");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    AtomicReference<@Nullable ServerExchange> started = new AtomicReference<>();
    // In some versions one hooked builder delegates to the other, which adds this class twice.
    if (!(call instanceof TracedServerCall) && AgentRuntime.getBackend().isEnabled()) {
      AgentRuntime.runGuarded(GrpcAdvice.LIBRARY, () -> started.set(beginExchange(call, headers)));
    }
    ServerExchange exchange = started.get();
    return exchange == null
        ? next.startCall(call, headers)
        : new TracedServerCall<>(call, exchange).startHandler(next, headers);
  }

  private static @Nullable ServerExchange beginExchange(ServerCall<?, ?> call, Metadata headers) {
    MethodDescriptor<?, ?> method = call.getMethodDescriptor();
    boolean streaming = method.getType() != MethodDescriptor.MethodType.UNARY;
    // A channel's own retry repeats the context, so its events would reuse the first attempt's ids.
    if (streaming || headers.containsKey(PREVIOUS_ATTEMPTS)) {
      AgentRuntime.getBackend()
          .countUnwatched(
              GrpcAdvice.LIBRARY,
              (streaming ? "streaming" : "retried") + " request to " + method.getFullMethodName());
      return null;
    }
    int port =
        call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR) instanceof InetSocketAddress local
            ? local.getPort()
            : 0;
    return new ServerExchange(MetadataCapture.describeRequest(":" + port, method, headers));
  }
}
