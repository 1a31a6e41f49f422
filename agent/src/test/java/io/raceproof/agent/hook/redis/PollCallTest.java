package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollCallTest implements Backend {
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<String> destinations = new ArrayList<>();

  @Test
  void emptyReplyDeclaresEachPolledQueue() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    PollCall call =
        new PollCall(
            new RedisEndpoint(InetSocketAddress.createUnresolved("queues", 6379), 0),
            RedisPoll.of(RedisCommand.of("BLPOP", "urgent", "tasks", "10")));

    var unused = call.passGate();
    call.completeCall(RedisValue.Nil.INSTANCE);

    assertThat(destinations).containsExactly("urgent", "tasks");
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "worker", "worker-1", "");
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public void emit(DeferredEvent event) {}

  @Override
  public void declareConsumer(String destination) {
    destinations.add(destination);
  }

  @Override
  public void countUnwatched(String library, String description) {}
}
