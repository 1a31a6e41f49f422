package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedReadIndexTest {
  private final AtomicInteger roundCount = new AtomicInteger();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
  }

  @Test
  void callersShareRoundsThatBeginAfterTheirCalls() throws Exception {
    SharedReadIndex reads = new SharedReadIndex(roundCount::incrementAndGet);
    Callable<Boolean> caller =
        () -> {
          boolean fresh = true;
          for (int call = 0; call < 10; call++) {
            int earlierCount = roundCount.get();
            reads.awaitReadIndex();
            fresh &= roundCount.get() > earlierCount;
          }
          return fresh;
        };

    long startNanos = System.nanoTime();
    for (Future<Boolean> fresh : threads.invokeAll(Collections.nCopies(40, caller))) {
      assertThat(fresh.get()).isTrue();
    }

    long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
    assertThat((long) roundCount.get()).isLessThanOrEqualTo(12 + elapsedMillis / 100);
  }

  @Test
  void failedRoundFailsAllItsCallers() throws Exception {
    SharedReadIndex reads =
        new SharedReadIndex(
            () -> {
              throw new NoLeaderException("no majority");
            });
    Callable<Boolean> caller =
        () -> {
          reads.awaitReadIndex();
          return true;
        };

    for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(40, caller))) {
      assertThatThrownBy(result::get).hasCauseInstanceOf(NoLeaderException.class);
    }
  }
}
