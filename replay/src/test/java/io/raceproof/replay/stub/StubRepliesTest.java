package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
  void ignoresOnlyArgumentsThatARepetitionChanged() {
    String query = "nonce=aaaaaaaa-9d4a-4b6f-8a2c-1e5d7f9b3c6a&sku=7";
    assertThat(findReply(query)).isEmpty();

    plan.argumentNoise()
        .addRepetition(firstCall, createQuote(1, "sku=7&nonce=b7T_2mw").getLastEvent());

    assertThat(findReply(query)).contains(new StubReplies.Reply(firstCall, false));
    assertThat(findReply("sku=9&nonce=b7T_2mw")).isEmpty();
  }

  @Test
  void borrowsReplyToEquivalentCall() {
    assertThat(findReply("sku=8")).contains(new StubReplies.Reply(secondCall, true));
  }

  @Test
  void comparesNumbersOfAnyMagnitudeUnlessTheyWereAllocated() {
    Event recorded = createQuote(1, "value=1800000000").getLastEvent();
    Event call = createQuote(1, "value=1800000005").getLastEvent();

    assertThat(
            CallArguments.of(call, Set.of())
                .matches(CallArguments.of(recorded, Set.of()), Set.of()))
        .isFalse();
    assertThat(
            CallArguments.of(call, Set.of("1800000005"))
                .matches(CallArguments.of(recorded, Set.of("1800000000")), Set.of()))
        .isTrue();
  }

  @Test
  void hasNoReplyToOtherArguments() {
    assertThat(findReply("sku=9")).isEmpty();
  }

  @Test
  void takesAConstantTokenForTheSecretThatTheSandboxSends() {
    TraceBuilder own = createQuote(1, "sku=7&api_key=tok3nOfTheRealKey");
    Event recorded = own.getLastEvent();
    ReplayPlan redacted =
        TraceBuilder.planPair(
            own.addAccess(130, AccessType.WRITE, "price", 1),
            createQuote(2, "sku=8&api_key=tok3nOfTheRealKey")
                .setExchange("/pay?api_key=tok3nOfAClientKey", "ok")
                .addAccess(131, AccessType.WRITE, "price", 2),
            Declarations.NONE);
    Function<String, Optional<StubReplies.Reply>> replies =
        query ->
            StubReplies.findReply(
                redacted, createQuote(1, query).getLastEvent(), Optional.of(recorded), Set.of());

    assertThat(replies.apply("sku=7&api_key=s3cretOfTheCatalog"))
        .contains(new StubReplies.Reply(recorded, false));
    assertThat(replies.apply("sku=9&api_key=s3cretOfTheCatalog")).isEmpty();
    assertThat(replies.apply("sku=7&api_key=tok3nOfAClientKey")).isEmpty();
  }

  /** One scan of the recording per example would take many minutes. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void findsAReplyAmongManyCallsOfOneRoute() {
    TraceBuilder cart = createQuote(3, "sku=0");
    for (int index = 1; index < 30_000; index++) {
      cart.addCall(110, 120, "/quote?sku=" + index, "price " + index);
    }
    Event call = cart.getLastEvent();
    ReplayPlan large =
        new Planner(
                TraceBuilder.createCandidate(first, second, cart),
                Declarations.NONE,
                service -> true)
            .planPair()
            .orElseThrow();

    assertThat(StubReplies.findReply(large, call, Optional.of(call), Set.of()))
        .contains(new StubReplies.Reply(call, false));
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
