package io.raceproof.replay.slice;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.Scope;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.replay.slice.SliceSearch.Expectation;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SliceSearchTest {
  private static final Verdict REFUTED = new Verdict.Refuted("No schedule did harm");
  private static final Verdict UNREPEATED = new Verdict.Inconclusive("The harm did not recur", "");
  private static final List<String> CHAIN = List.of("orders", "billing", "ledger", "wallet");

  @Test
  void noScopeClearsAHarmThatAnotherOneShowed() {
    SliceSearch search =
        new SliceSearch(
            createPlan(service -> true),
            slice -> slice.liveSet().getScope() == Scope.RECORDED_ORDER ? UNREPEATED : REFUTED,
            UNREPEATED::equals);

    assertThat(search.findVerdict(Expectation.ANOMALY).verdict()).isEqualTo(UNREPEATED);
  }

  @Test
  @KnownBug("stubbed-counter")
  void conflictWithoutAnAnomalyIsNotClearedIfItsHarmNeedsTheCounter() {
    SliceSearch search =
        new SliceSearch(
            createPlan(service -> true),
            slice ->
                slice.liveSet().getOrigins().stream()
                        .anyMatch(origin -> origin.service().equals("ranks"))
                    ? UNREPEATED
                    : REFUTED,
            UNREPEATED::equals);

    assertThat(search.findVerdict(Expectation.NONE).verdict()).isNotEqualTo(REFUTED);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANOMALY", "RERUN"})
  void clearingRunsTheSiblingThatOnlyCounts(Expectation expectation) {
    SliceSearch.Result result = createHarmlessSearch(service -> true).findVerdict(expectation);

    assertThat(result.verdict()).isEqualTo(REFUTED);
    assertThat(result.plan().liveSet().getOrigins())
        .map(Origin::service)
        .contains("shop", "ranks")
        .containsAll(CHAIN);
  }

  @ParameterizedTest
  @EnumSource(names = {"ANOMALY", "RERUN"})
  void siblingThatCannotRunPreventsClearing(Expectation expectation) {
    Verdict verdict =
        createHarmlessSearch(service -> !service.equals("ranks"))
            .findVerdict(expectation)
            .verdict();

    assertThat(verdict.describeReason()).startsWith("ranks did not run");
  }

  @Test
  void rerunDoesNotStubACalleeThatFailsToStart() {
    Verdict failure = new Verdict.Inconclusive("policy did not start", "");
    List<Boolean> runsCallee = new ArrayList<>();
    SliceSearch search =
        new SliceSearch(
            createPlan(service -> true),
            slice -> {
              boolean live =
                  slice.liveSet().getOrigins().stream()
                      .anyMatch(origin -> origin.service().equals("policy"));
              runsCallee.add(live);
              return live ? failure : REFUTED;
            },
            verdict -> false);

    assertThat(search.findVerdict(Expectation.RERUN).verdict()).isEqualTo(failure);
    assertThat(runsCallee).containsExactly(true);
  }

  @Test
  void subtreesClearAConflictWithoutAnAnomaly() {
    SliceSearch.Result result = createHarmlessSearch(service -> true).findVerdict(Expectation.NONE);

    assertThat(result.plan().liveSet().getOrigins()).map(Origin::service).containsOnly("wallet");
  }

  private static SliceSearch createHarmlessSearch(Predicate<String> inCatalog) {
    return new SliceSearch(createPlan(inCatalog), slice -> REFUTED, verdict -> false);
  }

  private static ReplayPlan createPlan(Predicate<String> inCatalog) {
    return new Planner(
            TraceBuilder.createCandidate(createCheckout(1), createCheckout(2)),
            Declarations.NONE,
            inCatalog)
        .planPair()
        .orElseThrow();
  }

  private static TraceBuilder createCheckout(long traceId) {
    TraceBuilder rank =
        new TraceBuilder(traceId, 101, 104).addRedis(102, "INCR claims -> " + traceId);
    TraceBuilder root =
        new TraceBuilder(traceId, 100, 140)
            .addCall(101, 105, "/ranks", "ok")
            .addCallee("ranks", rank)
            .addCall(106, 108, "/policy", "ok")
            .addCallee("policy", new TraceBuilder(traceId, 106, 107));
    return addChain(root, traceId, CHAIN);
  }

  private static TraceBuilder addChain(TraceBuilder caller, long traceId, List<String> services) {
    if (services.isEmpty()) {
      return caller.addAccess(120, AccessType.WRITE, "balance", 10 * traceId);
    }
    TraceBuilder callee =
        addChain(
            new TraceBuilder(traceId, 110, 130), traceId, services.subList(1, services.size()));
    return caller.addCall(110, 130, "/" + services.get(0), "ok").addCallee(services.get(0), callee);
  }
}
