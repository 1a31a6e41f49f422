package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import java.lang.reflect.Method;
import java.util.Objects;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * In replay mode, completes an admin client's calls on the calling thread, from {@link
 * SandboxCluster}.
 */
final class SandboxAdminAdvice {
  private static final String RUNNABLE =
      "org.apache.kafka.clients.admin.KafkaAdminClient$AdminClientRunnable";

  private SandboxAdminAdvice() {}

  @Before(type = RUNNABLE, method = "run", skipBody = true, optional = true)
  static @Nullable Object skipNetworkThread() {
    return SandboxCluster.skipInReplay();
  }

  @Before(type = RUNNABLE, method = "call", skipBody = true, optional = true)
  static @Nullable Object completeCall(@Argument(0) Object call)
      throws ReflectiveOperationException {
    if (AgentRuntime.getBackend().isReplay() && !tryAnswerCall(call)) {
      // Several calls fall back to a Metadata request when the broker lacks their own.
      Throwable failure = new UnsupportedVersionException("the sandbox does not support " + call);
      boolean retry =
          Boolean.TRUE.equals(
              invokeCall(
                  call,
                  "handleUnsupportedVersionException",
                  UnsupportedVersionException.class,
                  failure));
      if (!retry || !tryAnswerCall(call)) {
        invokeCall(call, "handleFailure", Throwable.class, failure);
      }
    }
    return SandboxCluster.skipInReplay();
  }

  private static boolean tryAnswerCall(Object call) throws ReflectiveOperationException {
    Object builder = Objects.requireNonNull(invokeCall(call, "createRequest", int.class, 0));
    AbstractResponse response =
        AdminResponses.answerRequest(((AbstractRequest.Builder<?>) builder).build());
    if (response != null) {
      invokeCall(call, "handleResponse", AbstractResponse.class, response);
    }
    return response != null;
  }

  private static @Nullable Object invokeCall(
      Object call, String name, Class<?> parameterType, Object argument)
      throws ReflectiveOperationException {
    Method method =
        Class.forName("org.apache.kafka.clients.admin.KafkaAdminClient$Call")
            .getDeclaredMethod(name, parameterType);
    method.setAccessible(true);
    return method.invoke(call, argument);
  }
}
