package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Command;
import io.raceproof.agent.context.Tracer;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisValue;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A consumer loop's fetch. Its messages start a delivery on the loop's thread: at once if the reply
 * is read there, and otherwise when that thread next returns from waiting on a future.
 */
final class PollCall implements RedisCall {
  private static final ThreadLocal<PollCall> LATEST = new ThreadLocal<>();

  /** Keeps processes that have no consumer from touching {@link #LATEST} at every future. */
  private static volatile boolean anyPollStarted;

  private final RedisEndpoint endpoint;
  private final RedisPoll poll;
  private final String jobName = Objects.requireNonNullElse(Tracer.findConsumerJob(), "");
  private final AtomicReference<@Nullable RedisValue> undeliveredReply = new AtomicReference<>();

  PollCall(RedisEndpoint endpoint, RedisPoll poll) {
    this.endpoint = endpoint;
    this.poll =
        RedisPoll.of(
            ScriptCache.createRedaction(AgentRuntime.getRedactor()).redactCommand(poll.command()));
  }

  /**
   * In the handler of a loop that blocks for its messages, a non-blocking pop is a plain command.
   * So is a pop from another queue in the handler of a job.
   */
  static boolean isConsumerPoll(RedisPoll poll) {
    PollCall latest = LATEST.get();
    if (Tracer.isInsideEntry()) {
      return Tracer.findConsumerJob() != null
          && (!Tracer.isInsideIteration()
              || (latest != null && latest.poll.keys().equals(poll.keys())));
    }
    boolean inHandler =
        latest != null
            && latest.poll.timeoutIndex() >= 0
            && Tracer.getCurrentTask() != null
            && !latest.poll.keys().equals(poll.keys());
    return !inHandler || poll.timeoutIndex() >= 0 || poll.keyType() == KeyType.STREAM;
  }

  /** Starts the delivery of the calling thread's latest poll, if its reply has arrived. */
  static void startPendingDelivery() {
    PollCall call = anyPollStarted ? LATEST.get() : null;
    RedisValue reply = call == null ? null : call.undeliveredReply.getAndSet(null);
    if (call != null && reply != null) {
      // The first message may wait for the next poll, so an empty reply declares the consumer too.
      for (Bytes key : call.poll.keys()) {
        AgentRuntime.getBackend().declareConsumer(DisplayText.escapeBytes(key));
      }
      Redactor redactor = AgentRuntime.getProcessRedactor().createForEntry();
      startDelivery(
          call.endpoint,
          new RedisDelivery(
              call.poll, ScriptCache.createRedaction(redactor).redactValue(reply), call.jobName),
          redactor);
    }
  }

  private static void setLatest(PollCall call) {
    anyPollStarted = true;
    LATEST.set(call);
  }

  @Override
  public CompletableFuture<Void> passGate() {
    setLatest(this);
    return Command.gatePoll(
        endpoint.createOperation(poll.command().toBytes(), Completion.PENDING), List.of());
  }

  @Override
  public boolean isPoll() {
    return true;
  }

  @Override
  public void completeCall(RedisValue reply) {
    undeliveredReply.set(reply);
    startPendingDelivery();
  }

  @Override
  public void failCall(Completion completion) {}

  static void startDelivery(RedisEndpoint endpoint, RedisDelivery delivery, Redactor redactor) {
    List<RedisPoll.Message> messages = delivery.getMessages();
    if (!messages.isEmpty()) {
      String queue = DisplayText.escapeBytes(messages.get(0).key());
      AgentRuntime.getBackend().declareConsumer(queue);
      Tracer.startDelivery(
          "CONSUME " + KeyPattern.inferPattern(queue),
          endpoint.createOperation(delivery.toBytes(), Completion.REPLIED),
          delivery.getMessageLinks(),
          redactor);
    }
  }
}
