package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchMemoTest {
  private static final Verdict FIRST = new Verdict.Refuted("first search");
  private static final Verdict SECOND = new Verdict.Refuted("second search");
  private static final List<Resource> KEYS = List.of(new Resource("redis://shop/0", "stock", ""));

  private final Map<Long, DismissalStore.Dismissal> dismissals = new HashMap<>();

  @Test
  void dismissesAnEqualPlanWithoutASearch() {
    createMemo(ReaderSource.NONE).obtainVerdict(createPlan(7), false, () -> FIRST);

    assertThat(searchAgain(ReaderSource.NONE, createPlan(7))).isEqualTo(FIRST);
  }

  @Test
  void searchesAgainForOtherValuesOrToExplainAnAnomaly() {
    createMemo(ReaderSource.NONE).obtainVerdict(createPlan(7), false, () -> FIRST);

    assertThat(searchAgain(ReaderSource.NONE, createPlan(8))).isEqualTo(SECOND);
    assertThat(createMemo(ReaderSource.NONE).obtainVerdict(createPlan(7), true, () -> SECOND))
        .isEqualTo(SECOND);
  }

  /** On a hit, which neither recording has, the handler may refuse only the second caller. */
  @ParameterizedTest
  @ValueSource(strings = {"/fill?exclusive=true&amount=5", "/fill?exclusive=false&amount=5000"})
  void searchesAgainIfOnlyTheRequestsOfTheHandlersDiffer(String uri) {
    String knownUri = "/fill?exclusive=false&amount=5";
    createMemo(ReaderSource.NONE).obtainVerdict(createFills(knownUri), true, () -> FIRST);
    SearchMemo memo = createMemo(ReaderSource.NONE);

    assertThat(memo.obtainVerdict(createFills(knownUri), true, () -> SECOND)).isEqualTo(FIRST);
    assertThat(memo.obtainVerdict(createFills(uri), true, () -> SECOND)).isEqualTo(SECOND);
  }

  @Test
  void searchesAgainAfterAnInconclusiveSearch() {
    createMemo(ReaderSource.NONE)
        .obtainVerdict(createPlan(7), false, () -> new Verdict.Inconclusive("timeout", ""));

    assertThat(searchAgain(ReaderSource.NONE, createPlan(7))).isEqualTo(SECOND);
  }

  @Test
  void repeatsTheLookupsAndSearchesAgainOnceAKeyHasANewReader() {
    SearchMemo memo = createMemo(ReaderSource.NONE);
    memo.obtainVerdict(
        createPlan(7), false, () -> memo.findReaders(KEYS).isEmpty() ? FIRST : SECOND);
    List<List<Resource>> lookups = new ArrayList<>();
    ReaderSource unchanged =
        keys -> {
          lookups.add(keys);
          return List.of();
        };
    Trace reader =
        new TraceBuilder(3, 100, 140).addAccess(110, AccessType.READ, "stock", 7).build();

    assertThat(searchAgain(unchanged, createPlan(7))).isEqualTo(FIRST);
    assertThat(lookups).containsExactly(KEYS);
    assertThat(searchAgain(keys -> List.of(reader), createPlan(7))).isEqualTo(SECOND);
  }

  @Test
  void storesNoDismissalWhoseLookupFailed() {
    SearchMemo memo =
        createMemo(
            keys -> {
              throw new SandboxException("the collectors are down", "");
            });

    memo.obtainVerdict(
        createPlan(7),
        false,
        () -> {
          assertThatThrownBy(() -> memo.findReaders(KEYS)).isInstanceOf(SandboxException.class);
          return FIRST;
        });

    assertThat(dismissals).isEmpty();
  }

  private Verdict searchAgain(ReaderSource readers, ReplayPlan plan) {
    return createMemo(readers).obtainVerdict(plan, false, () -> SECOND);
  }

  private SearchMemo createMemo(ReaderSource readers) {
    return new SearchMemo(
        new DismissalStore() {
          @Override
          public Optional<Dismissal> findDismissal(long planHash) {
            return Optional.ofNullable(dismissals.get(planHash));
          }

          @Override
          public void addDismissal(long planHash, Dismissal dismissal) {
            dismissals.put(planHash, dismissal);
          }
        },
        readers);
  }

  private static ReplayPlan createPlan(long stock) {
    return TraceBuilder.planPair(
        createRequest(1, stock), createRequest(2, stock), Declarations.NONE);
  }

  private static ReplayPlan createFills(String uri) {
    return TraceBuilder.planPair(
        createRequest(1, 0).setExchange(uri, "ok"),
        createRequest(2, 0).setExchange(uri, "ok"),
        Declarations.NONE);
  }

  private static TraceBuilder createRequest(long traceId, long stock) {
    return new TraceBuilder(traceId, 100, 140)
        .addAccess(110, AccessType.READ, "stock", stock)
        .addAccess(120, AccessType.WRITE, "stock", stock - 1);
  }
}
