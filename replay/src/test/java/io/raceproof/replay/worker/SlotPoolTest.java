package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.sandbox.isolation.Isolation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SlotPoolTest {
  private static final SandboxOptions OPTIONS =
      new SandboxOptions(
          2, Path.of("agent.jar"), Isolation.NONE, entry -> false, Duration.ZERO, List::of, null);

  private boolean spareMemory = true;
  private final SlotPool pool = new SlotPool(2, () -> new Sandbox(OPTIONS), () -> spareMemory);
  private final Sandbox first = pool.takeSlot(Set.of(), Set.of());
  private final Sandbox second = pool.takeSlot(Set.of(), Set.of());

  @Test
  void minimizationAdmitsAnotherJobForUpToHalfOfTheSlots() throws InterruptedException {
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.markMinimizing(first);
    pool.markMinimizing(second);

    assertThat(pool.awaitSlot(Duration.ZERO)).isTrue();
    assertThat(pool.takeSlot(Set.of(), Set.of())).isNotIn(first, second);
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
    assertThat(pool.takeSlot(Set.of(), Set.of())).isSameAs(first);

    pool.markMinimizing(first);
    Sandbox extra = pool.takeSlot(Set.of(), Set.of());
    pool.finishJob(first);
    pool.returnSlot(first);
    pool.closeSurplusSlots();

    assertThat(pool.listOpenSlots()).containsExactlyInAnyOrder(second, extra);
  }

  @Test
  void nextMinimizationReusesTheSurplusSlot() throws InterruptedException {
    pool.markMinimizing(first);
    var unused = pool.takeSlot(Set.of(), Set.of());
    pool.finishJob(first);
    pool.returnSlot(first);
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.markMinimizing(second);

    assertThat(pool.awaitSlot(Duration.ZERO)).isTrue();
    assertThat(pool.takeSlot(Set.of(), Set.of())).isSameAs(first);
  }

  @Test
  void surplusSlotClosesAtOnceWithoutSpareMemory() {
    pool.markMinimizing(first);
    Sandbox extra = pool.takeSlot(Set.of(), Set.of());
    spareMemory = false;
    pool.finishJob(first);

    pool.returnSlot(first);

    assertThat(pool.listOpenSlots()).containsExactlyInAnyOrder(second, extra);
  }

  @Test
  void discardedSlotIsReplacedOnceItIsReturned() throws InterruptedException {
    pool.discardSlot(first);
    assertThat(pool.awaitSlot(Duration.ZERO)).isFalse();

    pool.returnSlot(first);

    assertThat(pool.listOpenSlots()).hasSize(2).doesNotContain(first);
  }
}
