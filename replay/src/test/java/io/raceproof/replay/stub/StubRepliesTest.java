package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class StubRepliesTest {
  private final TraceBuilder first =
      createQuote(1, "sku=7&nonce=3f2b8c1e-9d4a-4b6f-8a2c-1e5d7f9b3c6a");
  private final TraceBuilder second = createQuote(2, "sku=8");
  private final Event firstCall = first.getLastEvent();
  private final Event secondCall = second.getLastEvent();
  private final ReplayPlan plan =
      TraceBuilder.planPair(
          first.addAccess(130, AccessType.WRITE, "price", 1),
          second.addAccess(131, AccessType.WRITE, "price", 2),
          Declarations.NONE);

  @Test
  void ignoresRandomArgumentsAndTheirOrder() {
    assertThat(findReply("nonce=aaaaaaaa-9d4a-4b6f-8a2c-1e5d7f9b3c6a&sku=7"))
        .contains(new StubReplies.Reply(firstCall, false));
  }

  @Test
  void borrowsReplyToEquivalentCall() {
    assertThat(findReply("sku=8")).contains(new StubReplies.Reply(secondCall, true));
  }

  @Test
  void ignoresOnlyIdsThatProductionNeverSaw() {
    TraceBuilder trace = createQuote(1, "sku=sku-1007&nonce=Zk3-9xQ");
    Event recorded = trace.getLastEvent();
    ReplayPlan noncePlan =
        TraceBuilder.planPair(
            trace.addAccess(130, AccessType.WRITE, "price", 1),
            createQuote(2, "sku=sku-1008").addAccess(131, AccessType.WRITE, "price", 2),
            Declarations.NONE);
    Function<String, Optional<StubReplies.Reply>> lookup =
        query ->
            StubReplies.findReply(
                noncePlan, createQuote(1, query).getLastEvent(), Optional.of(recorded), Set.of());

    assertThat(lookup.apply("sku=sku-1007&nonce=b7T_2mw"))
        .contains(new StubReplies.Reply(recorded, false));
    assertThat(lookup.apply("sku=sku-1008&nonce=b7T_2mw")).isEmpty();
  }

  @Test
  void hasNoReplyToOtherArguments() {
    assertThat(findReply("sku=9")).isEmpty();
  }

  private Optional<StubReplies.Reply> findReply(String query) {
    return StubReplies.findReply(
        plan, createQuote(1, query).getLastEvent(), Optional.of(firstCall), Set.of());
  }

  private static TraceBuilder createQuote(long traceId, String query) {
    return new TraceBuilder(traceId, 100, 200)
        .addCall(110, 120, "/quote?" + query, "price " + traceId);
  }
}
