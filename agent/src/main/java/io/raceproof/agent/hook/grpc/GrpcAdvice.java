package io.raceproof.agent.hook.grpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.ServerBuilder;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.util.concurrent.TimeUnit;

/** Observes unary calls between the application's interceptors and any transport. */
final class GrpcAdvice {
  static final String LIBRARY = "grpc";

  private static final long UNREACHED_DEADLINE_NANOS = TimeUnit.DAYS.toNanos(1);

  private GrpcAdvice() {}

  @After(type = "io.grpc.internal.ManagedChannelImpl$RealChannel", method = "newCall(")
  static <Q, R> ClientCall<Q, R> wrapCall(
      @This Channel channel,
      @Argument(0) MethodDescriptor<Q, R> method,
      @Argument(1) CallOptions options,
      @Return ClientCall<Q, R> call) {
    if (method.getType() == MethodDescriptor.MethodType.UNARY) {
      return new TracedClientCall<>(call, method, options, channel.authority());
    }
    String description = "streaming call to " + method.getFullMethodName();
    if (Tracer.isInsideEntry()) {
      // The stream may hold a lock, so a replay without it proves nothing.
      AgentRuntime.getBackend().reportHookFailure(LIBRARY, description);
    } else {
      AgentRuntime.getBackend().countUnwatched(LIBRARY, description);
    }
    return call;
  }

  /** The last interceptor is the outermost. */
  @Before(
      type = {"io.grpc.internal.ServerImplBuilder", "io.grpc.internal.AbstractServerImplBuilder"},
      method = "build()")
  static void addInterceptor(@This ServerBuilder<?> builder) {
    builder.intercept(new RecordingInterceptor());
  }

  /** A deadline expires only when the router answers with {@code DEADLINE_EXCEEDED}. */
  @Before(
      type = "io.grpc.Deadline",
      method = "<init>(Lio/grpc/Deadline$Ticker;JZ)",
      replaceArgument = 1)
  static long extendDeadlineInReplay(@Argument(1) long nanos) {
    return AgentRuntime.getBackend().isReplay() && nanos > 0
        ? Math.max(nanos, UNREACHED_DEADLINE_NANOS)
        : nanos;
  }
}
