package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.platform.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FencedLookupsTest implements Scheduler, Lookups {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private long clientEpoch = 1;

  @ParameterizedTest
  @CsvSource({"1, result", "2, failure"})
  void lookupRunsOnlyInTheEpochOfItsView(long epochAtArrival, String expectedOutcome) {
    FencedLookups lookups = new FencedLookups(this, () -> clientEpoch, this, this);
    List<String> outcomes = new ArrayList<>();
    lookups.setEpoch(1);
    lookups.startLookup(List.of(), result -> outcomes.add("result"), () -> outcomes.add("failure"));
    assertThat(lookups.getPendingCount()).isOne();

    clientEpoch = epochAtArrival;
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(outcomes).containsExactly(expectedOutcome);
    assertThat(lookups.getPendingCount()).isZero();
  }

  @Override
  public void startLookup(
      List<LookupKey> keys, Consumer<LookupResult> onResult, Runnable onFailure) {
    onResult.accept(new LookupResult(List.of(), List.of()));
  }

  @Override
  public int getPendingCount() {
    return 0;
  }

  @Override
  public long getWallMicros() {
    return 0;
  }

  @Override
  public long getMonotonicMicros() {
    return 0;
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    tasks.add(task);
  }
}
