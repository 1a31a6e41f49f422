package io.raceproof.agent.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.emitter.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AgentMemoryTest {
  private static final int CAPACITY_BYTES = 8 << 20;

  private final MemoryBudget budget = new MemoryBudget(CAPACITY_BYTES);
  private final MemoryAccount live = new MemoryAccount();
  private final List<String> discarded = new ArrayList<>();
  private final AttachmentTable<String> table = new AttachmentTable<>(discarded::add);

  @BeforeEach
  void installBudget() {
    AgentMemory.releaseAll();
    // Accounts of earlier tests in this JVM were charged to another budget.
    AgentMemory.BALANCES.forEach(balance -> balance.releaseBytes(Long.MAX_VALUE));
    AgentMemory.setBudget(budget);
  }

  @AfterEach
  void removeBudget() {
    table.evictAll();
    AgentMemory.setBudget(new MemoryBudget(Long.MAX_VALUE));
  }

  @Test
  void largeAndOptionalReservationsLeaveRoomForOthers() {
    MemoryAccount bodies = new MemoryAccount();
    MemoryAccount pipeline = new MemoryAccount();

    assertThat(bodies.tryReserveOptionalBytes(CAPACITY_BYTES / 4)).isTrue();
    assertThat(bodies.tryReserveOptionalBytes(1)).isFalse();
    assertThat(pipeline.tryReserveBytes(CAPACITY_BYTES / 8)).isTrue();
    assertThat(pipeline.tryReserveBytes(1)).isFalse();
    assertThat(new MemoryAccount().tryReserveBytes(4096)).isTrue();
  }

  @Test
  void sampledAccountChargesOnlySurvivorsThatHaveNotEnded() {
    SampledAccount account = new SampledAccount(Long.MAX_VALUE);
    AtomicBoolean ended = new AtomicBoolean();
    SampledAccount.Member survivor = ended::get;
    addMembers(account, ended::get);
    collectGarbage();
    account.updateBalance();
    assertThat(account.isFull()).as("full of garbage").isFalse();

    addMembers(account, survivor);
    collectGarbage();
    account.updateBalance();
    assertThat(account.isFull()).isTrue();
    assertThat(budget.getUsedBytes()).isBetween(CAPACITY_BYTES / 8L, CAPACITY_BYTES / 4L);

    ended.set(true);
    account.updateBalance();
    assertThat(survivor.hasEnded()).isTrue();
    assertThat(account.isFull()).isFalse();
    assertThat(budget.getUsedBytes()).isZero();
  }

  /** Adds about 200 samples, of 12 times the account's limit in total. */
  private static void addMembers(SampledAccount account, SampledAccount.Member member) {
    for (int count = 0; count < 100_000; count++) {
      account.addMember(member, 256);
    }
  }

  @Test
  void abandonedAccountsOwnersAndKeysReturnTheirBytes() {

    new MemoryAccount().tryReserveBytes(1000);
    live.tryReserveFor(new Object(), 1000);
    live.tryReserveFor(this, 7);
    table.addValue(new Object(), "task", 1000);
    assertThat(budget.getUsedBytes()).isGreaterThan(3000);

    await()
        .until(
            () -> {
              collectGarbage();
              return budget.getUsedBytes() == 7;
            });
    assertThat(discarded).containsExactly("task");
  }

  @Test
  void accountThatWasPresumedUnreachableCountsAgainIfItSurvives() {
    MemoryAccount account = new MemoryAccount();
    account.tryReserveBytes(1000);
    account.presumeUnreachable();
    assertThat(budget.getUsedBytes()).isZero();

    collectGarbage();
    collectGarbage();
    assertThat(budget.getUsedBytes()).isEqualTo(1000);
    account.releaseAllBytes();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void poolCountsAtLeastItsReservationsAndReturnsAllWithTheLast() {
    ReservationPool pool = new ReservationPool(live);
    List<Reservation> reservations = new ArrayList<>();
    for (int count = 1; count <= 20; count++) {
      Reservation reservation = pool.tryReserveFor(this, 700);
      assertThat(reservation.tryAddBytes(300)).isTrue();
      reservations.add(reservation);
      assertThat(budget.getUsedBytes())
          .isEqualTo(Math.max(ReservationPool.MIN_BLOCK_BYTES, count * 1000L));
    }
    assertThat(reservations.get(0).tryAddBytes(CAPACITY_BYTES)).isFalse();
    assertThat(reservations.get(0).tryAddBytes(50_000)).isTrue();

    reservations.get(0).releaseBytes();
    assertThat(budget.getUsedBytes()).isBetween(19_000L, 19_000 + ReservationPool.MAX_BLOCK_BYTES);
    reservations.forEach(Reservation::releaseBytes);

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(reservations.get(0).tryAddBytes(1)).isFalse();
  }

  @Test
  void livePoolKeepsOnlyOneBlockOfItsAbandonedReservations() {
    ReservationPool pool = new ReservationPool(live);
    for (int count = 0; count < 1000; count++) {
      pool.tryReserveFor(new Object(), 1024);
    }
    assertThat(budget.getUsedBytes()).isEqualTo(1000 * 1024);

    await()
        .until(
            () -> {
              collectGarbage();
              return budget.getUsedBytes() == ReservationPool.MAX_BLOCK_BYTES;
            });
  }

  @Test
  void valuesOfOneKeyKeepTheirOrder() {
    List.of("a", "b", "c", "d").forEach(value -> table.addValue(this, value, 0));

    assertThat(table.removeOldestValue(this)).isEqualTo("a");
    assertThat(table.removeNewestValue(this)).isEqualTo("d");
    table.addValue(this, "e", 0);
    assertThat(table.listValues(this, 10)).containsExactly("b", "c", "e");
    assertThat(table.hasEvicted()).isFalse();
  }

  @Test
  void killSwitchFreesBodiesTablesAndCaches() {
    BodyCapture body = new BodyCapture();
    BoundedCache<String, String> cache = new BoundedCache<>();
    body.append(new byte[100_000], 0, 100_000);
    table.addValue(this, "task", 0);
    cache.put("key", "value", 1000);
    assertThat(budget.getUsedBytes()).isGreaterThan(100_000);

    AgentMemory.releaseAll();
    body.markEnd();

    assertThat(budget.getUsedBytes()).isZero();
    assertThat(body.isComplete()).isFalse();
    assertThat(cache.get("key")).isNull();
    assertThat(List.of(table.claimEviction(), table.claimEviction())).containsExactly(true, false);
  }

  private static void collectGarbage() {
    System.gc();
    AgentMemory.reclaimCollected();
  }
}
