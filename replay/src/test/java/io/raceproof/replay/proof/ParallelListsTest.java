package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ParallelListsTest {
  @Test
  void doubtsSeparateAppendsUntilTheRemedyIsApplied() {
    UnaryOperator<TraceBuilder> request =
        trace ->
            trace.addRedis(110, "RPUSH payees:7 p1 -> 1").addRedis(120, "RPUSH amounts:7 100 -> 1");
    ResourceDeclaration remedy =
        new ResourceDeclaration(new Glob("amounts:*"), ResourceDeclaration.Kind.BOOKKEEPING);

    assertThat(findDoubt(request, Declarations.NONE).orElseThrow())
        .isInstanceOfSatisfying(
            Verdict.Inconclusive.class,
            doubt -> assertThat(doubt.remedy()).contains("\"amounts:*\""));
    assertThat(
            findDoubt(
                request,
                new Declarations(List.of(), List.of(remedy), List.of(), Duration.ofSeconds(60))))
        .isEmpty();
  }

  @Test
  void clearsAppendsInOneTransaction() {
    assertThat(
            findDoubt(
                trace -> trace.addRedisBatch(110, 1, "RPUSH payees:7 p1", "RPUSH amounts:7 100"),
                Declarations.NONE))
        .isEmpty();
  }

  @Test
  void clearsAppendsToOneList() {
    assertThat(findDoubt(trace -> trace.addRedis(110, "RPUSH payees:7 p1 -> 1"), Declarations.NONE))
        .isEmpty();
  }

  @Test
  void doubtsTrimmedListsOnlyOnceKnownCodeReadsBoth() {
    UnaryOperator<TraceBuilder> request =
        trace ->
            trace
                .addRedis(110, "RPUSH payees:7 p1 -> 1")
                .addRedis(112, "LTRIM payees:7 -9 -1 -> OK")
                .addRedis(120, "RPUSH amounts:7 100 -> 1")
                .addRedis(122, "LTRIM amounts:7 -9 -1 -> OK");
    ReplayPlan plan =
        TraceBuilder.planPair(
            request.apply(new TraceBuilder(1, 100, 140)),
            request.apply(new TraceBuilder(2, 100, 140)),
            Declarations.NONE);
    Trace reader =
        new TraceBuilder(3, 200, 240)
            .addRedis(210, "LLEN payees:7 -> 2")
            .addRedis(220, "LLEN amounts:7 -> 2")
            .build();

    assertThat(new ParallelLists(plan, ReaderSource.NONE).findDoubt()).isEmpty();
    assertThat(new ParallelLists(plan, keys -> List.of(reader)).findDoubt()).isPresent();
  }

  private static Optional<Verdict> findDoubt(
      UnaryOperator<TraceBuilder> request, Declarations declarations) {
    return new ParallelLists(
            TraceBuilder.planPair(
                request.apply(new TraceBuilder(1, 100, 140)),
                request.apply(new TraceBuilder(2, 100, 140)),
                declarations),
            ReaderSource.NONE)
        .findDoubt();
  }
}
