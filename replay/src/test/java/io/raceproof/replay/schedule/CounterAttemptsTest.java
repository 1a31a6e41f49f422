package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class CounterAttemptsTest {
  private final TraceBuilder holder = new TraceBuilder(1, 0, 1000).addRedis(10, "INCR guard -> 1");
  private final TraceBuilder waiter = new TraceBuilder(2, 0, 1000).addRedis(20, "INCR guard -> 2");

  @Test
  void retryOnAnUnchangedCounterSpins() {
    waiter.addRedis(30, "DECR guard -> 1");

    assertThat(isRetrySpinning()).isTrue();
  }

  @Test
  void retryAfterTheReleaseDoesNotSpin() {
    waiter.addRedis(30, "DECR guard -> 1");
    holder.addRedis(40, "DECR guard -> 0");

    assertThat(isRetrySpinning()).isFalse();
  }

  @Test
  void gaugeAroundOtherCommandsDoesNotSpin() {
    waiter.addRedis(25, "GET item -> 7").addRedis(30, "DECR guard -> 1");

    assertThat(isRetrySpinning()).isFalse();
  }

  private boolean isRetrySpinning() {
    waiter.addRedis(100, "INCR guard -> 1");
    ReplayPlan plan = TraceBuilder.planPair(holder, waiter, Declarations.NONE);
    List<Event> commands =
        plan.recording()
            .streamEvents()
            .filter(event -> event.kind() == EventKind.COMMAND)
            .sorted(Events.BY_START)
            .toList();
    RunLog log = new RunLog(plan, new Counterparts(plan));
    commands.subList(0, commands.size() - 1).forEach(log::addCompletion);
    return log.isSpinning(commands.get(commands.size() - 1));
  }
}
