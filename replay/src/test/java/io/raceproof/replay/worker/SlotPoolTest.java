package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.raceproof.sandbox.isolation.Isolation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotPoolTest {
  private static final SlotPreference ANY_SLOT = new SlotPreference(Set.of(), Set.of(), false);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final SandboxOptions OPTIONS =
      new SandboxOptions(
          2, Path.of("agent.jar"), Isolation.NONE, entry -> false, Duration.ZERO, List::of, null);

  private boolean spareMemory = true;
  private final SlotPool pool = new SlotPool(2, () -> new Sandbox(OPTIONS), () -> spareMemory);
  private final Sandbox first = pool.takeSlot(ANY_SLOT);
  private final Sandbox second = pool.takeSlot(ANY_SLOT);

  @Test
  void minimizationAdmitsAnotherJobForUpToHalfOfTheSlots() throws InterruptedException {
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.markMinimizing(first);
    pool.markMinimizing(second);

    assertThat(pool.awaitSlot(Duration.ZERO)).isTrue();
    assertThat(pool.takeSlot(ANY_SLOT)).isNotIn(first, second);
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();
  }

  @Test
  void extraSlotNeedsSpareMemory() throws InterruptedException {
    spareMemory = false;

    pool.markMinimizing(first);

    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();
  }

  @Test
  void minimizingSlotClosesOnlyIfAnotherHasReplacedIt() {
    pool.markMinimizing(first);
    pool.finishJob(first);
    pool.returnSlot(first);
    assertThat(pool.takeSlot(ANY_SLOT)).isSameAs(first);

    pool.markMinimizing(first);
    Sandbox extra = pool.takeSlot(ANY_SLOT);
    pool.finishJob(first);
    pool.returnSlot(first);
    pool.closeSurplusSlots();

    assertThat(pool.listOpenSlots()).containsExactlyInAnyOrder(second, extra);
  }

  @Test
  void nextMinimizationReusesTheSurplusSlot() throws InterruptedException {
    pool.markMinimizing(first);
    var unused = pool.takeSlot(ANY_SLOT);
    pool.finishJob(first);
    pool.returnSlot(first);
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.markMinimizing(second);

    assertThat(pool.awaitSlot(Duration.ZERO)).isTrue();
    assertThat(pool.takeSlot(ANY_SLOT)).isSameAs(first);
  }

  @Test
  void surplusSlotClosesAtOnceWithoutSpareMemory() {
    pool.markMinimizing(first);
    Sandbox extra = pool.takeSlot(ANY_SLOT);
    spareMemory = false;
    pool.finishJob(first);

    pool.returnSlot(first);

    assertThat(pool.listOpenSlots()).containsExactlyInAnyOrder(second, extra);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void yieldingSlotAdmitsAnotherJobAndWaitsForTheProof(boolean minimizes) throws Exception {
    pool.markProving(first);
    pool.markProving(second);
    FutureTask<Boolean> yielding =
        new FutureTask<>(
            () -> {
              pool.yieldSlot(first, TIMEOUT.multipliedBy(2));
              return true;
            });
    Thread thread = new Thread(yielding);
    thread.start();
    assertThat(pool.awaitSlot(TIMEOUT)).isTrue();
    await().atMost(TIMEOUT).until(() -> thread.getState() == Thread.State.TIMED_WAITING);

    if (minimizes) {
      pool.markMinimizing(second);
    } else {
      pool.finishJob(second);
    }

    assertThat(yielding).succeedsWithin(TIMEOUT);
  }

  @Test
  void slotDoesNotWaitUnlessAnotherCanReplaceIt() {
    pool.markProving(second);
    spareMemory = false;

    assertTimeoutPreemptively(TIMEOUT, () -> pool.yieldSlot(first, TIMEOUT.multipliedBy(2)));
  }

  @Test
  void discardedSlotIsReplacedOnceItIsReturned() throws InterruptedException {
    pool.discardSlot(first);
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.returnSlot(first);

    assertThat(pool.listOpenSlots()).hasSize(2).doesNotContain(first);
  }
}
