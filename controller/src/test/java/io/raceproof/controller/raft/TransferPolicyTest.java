package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TransferPolicyTest {
  private long nowNanos;
  private boolean saturated;
  private boolean starved;
  private final TransferPolicy policy = new TransferPolicy(() -> nowNanos, () -> saturated);

  @Test
  void leaderThatItsOwnLoadSlowsKeepsItsRole() {
    saturated = true;
    assertThat(countTransfers(600)).isZero();

    saturated = false;
    assertThat(countTransfers(2)).isOne();
  }

  @Test
  void saturatedLeaderHandsOverOnceTwoComparisonsFindItStarved() {
    saturated = true;
    assertThat(countTransfers(59)).isZero();

    starved = true;
    assertThat(countTransfers(5)).isZero();
    assertThat(countTransfers(5)).isOne();
  }

  @Test
  void slowSuccessorOfASlowLeaderKeepsItsRoleForAMinute() {
    policy.recordHandover();

    assertThat(countTransfers(59)).isZero();
    assertThat(countTransfers(3)).isOne();
  }

  /** Lets two probes per second find the leader slow. */
  private int countTransfers(int seconds) {
    int transferCount = 0;
    for (int probe = 0; probe < 2 * seconds; probe++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(500);
      transferCount += policy.tryTransfer() || policy.tryTransferIfStarved(() -> starved) ? 1 : 0;
    }
    return transferCount;
  }
}
