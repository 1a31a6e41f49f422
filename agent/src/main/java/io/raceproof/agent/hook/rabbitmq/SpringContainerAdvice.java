package io.raceproof.agent.hook.rabbitmq;

import com.rabbitmq.client.Envelope;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import org.jspecify.annotations.Nullable;

/**
 * Spring's simple container queues messages for its own thread, so their deliveries start on that
 * thread.
 */
final class SpringContainerAdvice {
  private static final String CONSUMER =
      "org.springframework.amqp.rabbit.listener.BlockingQueueConsumer";
  private static final WeakIdentityMap<Object, Deferred> DEFERRED = new WeakIdentityMap<>();
  private static final ThreadLocal<ChannelState> CURRENT_CHANNEL = new ThreadLocal<>();

  private record Deferred(ChannelState channel, Runnable start) {}

  private SpringContainerAdvice() {}

  /** Whether the container is registering a consumer, which another agent may have wrapped. */
  static boolean isContainerOnStack() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(CONSUMER)));
  }

  /** {@code start} must not reference {@code envelope}. */
  static void deferDelivery(Envelope envelope, ChannelState channel, Runnable start) {
    DEFERRED.put(envelope, new Deferred(channel, start));
  }

  @Before(type = CONSUMER, method = "handle")
  static void startDelivery(@Argument(0) @Nullable Object delivery) {
    Deferred deferred =
        delivery == null
            ? null
            : DEFERRED.remove(Reflection.requireProperty(delivery, "getEnvelope"));
    if (deferred != null) {
      CURRENT_CHANNEL.set(deferred.channel);
      deferred.start.run();
    }
  }

  @Before(type = CONSUMER, method = "nextMessage")
  static void endDelivery() {
    Tracer.endIteration();
    ChannelState channel = CURRENT_CHANNEL.get();
    if (channel != null) {
      CURRENT_CHANNEL.remove();
      channel.updateSandbox(SandboxChannel::endHandler);
    }
  }
}
