package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StubRepliesTest {
  private final TraceBuilder first =
      createQuote(1, "sku=7&nonce=3f2b8c1e-9d4a-4b6f-8a2c-1e5d7f9b3c6a");
  private final TraceBuilder second = createQuote(2, "sku=8");
  private final ReplayPlan plan = TraceBuilder.planPair(first, second, Declarations.NONE);

  @Test
  void ignoresRandomArgumentsAndTheirOrder() {
    assertThat(findReply("nonce=aaaaaaaa-9d4a-4b6f-8a2c-1e5d7f9b3c6a&sku=7"))
        .contains(new StubReplies.Reply(first.getLastEvent(), false));
  }

  @Test
  void borrowsReplyToEquivalentCall() {
    assertThat(findReply("sku=8")).contains(new StubReplies.Reply(second.getLastEvent(), true));
  }

  @Test
  void hasNoReplyToOtherArguments() {
    assertThat(findReply("sku=9")).isEmpty();
  }

  private Optional<StubReplies.Reply> findReply(String query) {
    return StubReplies.findReply(
        plan, createQuote(1, query).getLastEvent(), Optional.of(first.getLastEvent()), Set.of());
  }

  private static TraceBuilder createQuote(long traceId, String query) {
    return new TraceBuilder(traceId, 100, 200)
        .addCall(110, 120, "/quote?" + query, "price " + traceId);
  }
}
