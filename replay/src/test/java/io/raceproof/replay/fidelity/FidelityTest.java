package io.raceproof.replay.fidelity;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.fidelity.Divergence.Kind;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.schedule.Counterparts;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class FidelityTest {
  private static final String LEASE = "EVAL lease 1 owner ";

  @Test
  void acceptsRunsThatRepeatTheRecording() {
    IntFunction<TraceBuilder> request = actor -> createUpdate(actor, "SET lock a NX -> OK");

    assertThat(findDivergence(request, request)).isEmpty();
  }

  @Test
  void findsLockThatTheSandboxOmitsOrWeakens() {
    for (String lock : List.of("WATCH total -> OK", "SET lock a NX -> OK", LEASE + "a -> 1")) {
      assertThat(findDivergence(actor -> createUpdate(actor, lock), FidelityTest::createUpdate))
          .contains(Kind.MISSING_OPERATION);
    }
    assertThat(
            findDivergence(
                actor -> createUpdate(actor, "SET lock a NX -> OK"),
                actor -> createUpdate(actor, "SET lock a -> OK")))
        .contains(Kind.MISSING_OPERATION);
  }

  @Test
  void allowsOneBatchForThePartsOfSeveralNodesIfItHasThemAll() {
    IntFunction<TraceBuilder> recorded = actor -> createUpdate(actor, "DEL a -> 0", "DEL b -> 0");

    assertThat(
            findDivergence(
                recorded, actor -> createUpdate(actor).addRedisBatch(220, "DEL b", "DEL a")))
        .isEmpty();
    assertThat(
            findDivergence(
                recorded, actor -> createUpdate(actor).addRedisBatch(220, "DEL c", "DEL a")))
        .contains(Kind.MISSING_OPERATION);
  }

  @Test
  void findsWatchThatTheSandboxOmitsAfterAMergedBatch() {
    IntFunction<TraceBuilder> recorded =
        actor ->
            addUpdate(
                createTrace(actor).addRedisBatch(140, "DEL a", "DEL b"),
                "DEL c -> 0",
                "WATCH total -> OK");
    IntFunction<TraceBuilder> merged =
        actor -> createTrace(actor).addRedisBatch(140, "DEL a", "DEL b", "DEL c");

    assertThat(
            findDivergence(recorded, actor -> addUpdate(merged.apply(actor), "WATCH total -> OK")))
        .isEmpty();
    assertThat(findDivergence(recorded, actor -> addUpdate(merged.apply(actor))))
        .contains(Kind.MISSING_OPERATION);
  }

  @Test
  void allowsCachedReadsAndSampledMetrics() {
    assertThat(
            findDivergence(
                actor -> createUpdate(actor, "HGET rates eur -> 7", "INCR hits -> 41"),
                FidelityTest::createUpdate))
        .isEmpty();
  }

  @Test
  void stopsComparingAtAResultThatWasNotRestored() {
    assertThat(
            findDivergence(
                actor -> createUpdate(actor, LEASE + "a -> 0", "WATCH total -> OK"),
                actor -> createUpdate(actor, LEASE + "a -> 1")))
        .isEmpty();
  }

  @Test
  void findsInstancesThatShareAnIdentityInAKeyOrACondition() {
    for (String command : List.of(LEASE + "%s -> 1", "HSET usage %s 1 -> 1", "DEL lock:%s -> 0")) {
      IntFunction<TraceBuilder> recorded =
          actor -> createUpdate(actor, command.formatted("pod-" + actor));

      assertThat(findDivergence(recorded, actor -> createUpdate(actor, command.formatted("pod-0"))))
          .contains(Kind.SHARED_IDENTITY);
      assertThat(
              findDivergence(
                  recorded, actor -> createUpdate(actor, command.formatted("new-" + actor))))
          .isEmpty();
    }
  }

  @Test
  void allowsASharedIdentityThatIsOnlyStored() {
    assertThat(
            findDivergence(
                actor -> createUpdate(actor, "SET editor pod-" + actor + " -> OK"),
                actor -> createUpdate(actor, "SET editor pod-0 -> OK")))
        .isEmpty();
  }

  @Test
  void findsASharedIdentityThatTheOtherActorReads() {
    assertThat(
            findDivergence(
                actor ->
                    createUpdate(actor, "SETNX owner pod-" + actor + " -> 0", "GET owner -> pod-0"),
                actor -> createUpdate(actor, "SETNX owner pod-0 -> 0", "GET owner -> pod-0")))
        .contains(Kind.SHARED_IDENTITY);
  }

  @Test
  void findsAnotherLimitInACondition() {
    assertThat(
            findDivergence(
                actor -> createUpdate(actor, "EVAL admit 1 seats 1 -> 1"),
                actor -> createUpdate(actor, "EVAL admit 1 seats 100 -> 1")))
        .contains(Kind.CHANGED_NUMBER);
  }

  @Test
  void findsAFollowerThatWritesInTheSandbox() {
    assertThat(
            findDivergence(
                actor ->
                    actor == 0
                        ? createUpdate(actor)
                        : new TraceBuilder(2, 101, 900).addRedis(200, "MGET total -> [5]"),
                FidelityTest::createUpdate))
        .contains(Kind.SURPLUS_OPERATION);
  }

  @Test
  void findsStateOfARequestBetweenTheTwoOfAWorkflowUnlessProductionShowedTheHarm() {
    assertThat(findWorkflowDivergence("hold", "-1")).contains(Kind.OMITTED_REQUEST);
    assertThat(findWorkflowDivergence("hold", "0")).isEmpty();
    assertThat(findWorkflowDivergence("order", "-1")).isEmpty();
  }

  /** Each payment reads {@code record}, and the second one leaves {@code stock} in the run. */
  private static Optional<Kind> findWorkflowDivergence(String record, String stock) {
    Function<String, ReplayPlan> planWorkflows =
        secondStock ->
            TraceBuilder.planWorkflows(
                createPayment(1, "4711", record, "0"),
                createPayment(2, "4712", record, secondStock),
                createOrder(3, "4711"),
                createOrder(4, "4712"));
    ReplayPlan plan = planWorkflows.apply("0");
    Run repetition = TraceBuilder.createSerialRun(plan);
    return new Fidelity(plan, new Counterparts(plan), List.of(repetition, repetition))
        .findHarmfulDivergence(TraceBuilder.createSerialRun(planWorkflows.apply(stock)))
        .map(Divergence::kind);
  }

  private static TraceBuilder createOrder(long traceId, String id) {
    return new TraceBuilder(traceId, 10 * traceId, 10 * traceId + 9)
        .setExchange("/order", "{\"id\":" + id + "}")
        .addRedis(10 * traceId + 1, "GET stock -> 1")
        .addRedis(10 * traceId + 3, "SET order:" + id + " new -> OK");
  }

  private static TraceBuilder createPayment(long traceId, String id, String record, String stock) {
    return new TraceBuilder(traceId, 100 * traceId, 100 * traceId + 9)
        .setExchange("/pay?id=" + id, "ok")
        .addRedis(100 * traceId + 1, "GET " + record + ":" + id + " -> new")
        .addRedis(100 * traceId + 3, "SET order:" + id + " paid -> OK")
        .addRedis(100 * traceId + 5, "DECR stock -> " + stock);
  }

  private static Optional<Kind> findDivergence(
      IntFunction<TraceBuilder> production, IntFunction<TraceBuilder> sandbox) {
    ReplayPlan plan =
        TraceBuilder.planPair(production.apply(0), production.apply(1), Declarations.NONE);
    Run run =
        TraceBuilder.createSerialRun(
            TraceBuilder.planPair(sandbox.apply(0), sandbox.apply(1), Declarations.NONE));
    return new Fidelity(plan, new Counterparts(plan), List.of(run, run))
        .findHarmfulDivergence(run)
        .map(Divergence::kind);
  }

  /** Each actor has its own process. It sends {@code exchanges}, and then adds to a total. */
  private static TraceBuilder createUpdate(int actor, String... exchanges) {
    return addUpdate(createTrace(actor), exchanges);
  }

  private static TraceBuilder createTrace(int actor) {
    return new TraceBuilder(actor + 1, 100 + actor, 900);
  }

  private static TraceBuilder addUpdate(TraceBuilder trace, String... exchanges) {
    for (String exchange : exchanges) {
      trace.addRedis(150, exchange);
    }
    return trace.addRedis(200, "MGET total -> [5]").addRedis(210, "MSET total 6 -> OK");
  }
}
