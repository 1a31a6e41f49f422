package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SeparateChecksTest {
  private final AccessHistory history = new AccessHistory(64 << 20);

  @Test
  void namesTheChecksOfTheOneOversellAmongManySales() {
    for (int sale = 0; sale < 5000; sale++) {
      addCheck(2, sale / 10, 9000 - sale);
      addDecrement(2, sale / 10, 9000 - sale);
    }
    List<Long> checks = List.of(addCheck(1, 400, 1), addCheck(1, 410, 1));
    addDecrement(1, 420, 1);
    addDecrement(1, 430, 0);

    assertThat(history.runShard())
        .filteredOn(witness -> witness.keyHash() == 1)
        .singleElement()
        .satisfies(witness -> assertThat(witness.relatedTraceIds()).containsAll(checks));
  }

  @Test
  void namesTheChecksBehindTheViewsOfThreePages() {
    List<Long> checks = List.of(addCheck(1, 10, 1), addCheck(1, 20, 1));
    for (int view = 0; view < 3000; view++) {
      AccessHistory.Request page = history.startRequest(1, 100 + view);
      page.endpointId = 1L + view % 3;
      page.addRead(100 + view, 1);
    }
    addDecrement(1, 4000, 1);
    addDecrement(1, 4100, 0);

    assertThat(history.runShard())
        .singleElement()
        .satisfies(witness -> assertThat(witness.relatedTraceIds()).containsAll(checks));
  }

  @Test
  void namesTheChecksBehindMoreSalesThanOneSearchMayWalk() {
    List<Long> checks = List.of(addCheck(1, 10, 1), addCheck(1, 20, 1));
    for (int sale = 0; sale < 20_000; sale++) {
      addDecrement(1, 100 + sale, 19_999 - sale);
    }

    assertThat(history.runShard())
        .filteredOn(witness -> witness.endMicros() >= AccessHistory.toMicros(20_099))
        .isNotEmpty()
        .allSatisfy(witness -> assertThat(witness.relatedTraceIds()).containsAll(checks));
  }

  @Test
  void ignoresWorkflowsThatDoNotOverlap() {
    addCheck(1, 100, 2);
    addDecrement(1, 200, 2);
    addCheck(1, 300, 1);
    addDecrement(1, 400, 1);

    assertThat(history.runShard()).isEmpty();
  }

  private long addCheck(long keyHash, long millis, long stock) {
    AccessHistory.Request request = history.startRequest(keyHash, millis);
    request.addRead(millis, stock);
    return request.traceId;
  }

  private void addDecrement(long keyHash, long millis, long stock) {
    history.startRequest(keyHash, millis).addIncrement(millis, stock, stock - 1);
  }
}
