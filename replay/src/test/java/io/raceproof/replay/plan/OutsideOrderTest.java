package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutsideOrderTest {
  @Test
  void keepsReadThatNamesTheContestedKeyAfterTheResponse() {
    for (long listedId : List.of(4711L, 9L)) {
      TraceBuilder opening =
          new TraceBuilder(1, 150, 200).addAccess(160, AccessType.WRITE, "wallet:4711", 50);
      TraceBuilder sweep =
          new TraceBuilder(2, 100, 400)
              .addAccess(300, AccessType.READ, "due", listedId)
              .addAccess(310, AccessType.READ, "wallet:4711", 50)
              .addAccess(320, AccessType.WRITE, "wallet:4711", 55);

      assertThat(
              new OutsideOrder(TraceBuilder.planPair(opening, sweep, Declarations.NONE))
                  .rulesOutHarm())
          .isEqualTo(listedId == 4711);
    }
  }

  @Test
  void leavesReadThatEchoesItsOwnArgumentUnordered() {
    TraceBuilder holder =
        new TraceBuilder(1, 150, 200).addAccess(160, AccessType.WRITE, "orders:4711", 3);
    TraceBuilder waiter =
        new TraceBuilder(2, 100, 400)
            .addAccess(300, AccessType.READ, "customer:4711", 4711)
            .addAccess(320, AccessType.WRITE, "orders:4711", 3);

    assertThat(
            new OutsideOrder(TraceBuilder.planPair(holder, waiter, Declarations.NONE))
                .rulesOutHarm())
        .isFalse();
  }

  @Test
  void ordersRequestThatStartsAfterTheResponse() {
    ReplayPlan plan =
        TraceBuilder.planPair(createUpdate(1, 100, 9), createUpdate(2, 300, 8), Declarations.NONE);
    assertThat(new OutsideOrder(plan).ordersAllConflicts(0, 1)).isTrue();
    assertThat(plan.issueOrder()).isEmpty();
  }

  @Test
  void neverReplaysTwoRequestsThatDoNotOverlap() {
    for (long gapMicros = 0; gapMicros < 20; gapMicros++) {
      for (long durationMicros = 4; durationMicros < 20; durationMicros++) {
        long startMicros = 104 + gapMicros;
        ReplayPlan plan =
            TraceBuilder.planPair(
                new TraceBuilder(1, 100, 104).addAccess(101, AccessType.WRITE, "profile", 1),
                new TraceBuilder(2, startMicros, startMicros + durationMicros)
                    .addAccess(startMicros + 1, AccessType.WRITE, "profile", 2),
                Declarations.NONE);

        assertThat(plan.issueOrder()).isEmpty();
        assertThat(new OutsideOrder(plan).rulesOutHarm()).isTrue();
      }
    }
  }

  @Test
  void leavesTransactionUnorderedIfOneOfItsWritesPrecedesTheReply() {
    for (boolean writesFirst : List.of(true, false)) {
      TraceBuilder first = new TraceBuilder(1, 100, 160).addCommit(150, "lines:7");
      TraceBuilder second = new TraceBuilder(2, 101, 400);
      if (writesFirst) {
        second.addUncommittedWrite(110);
      }
      second.addCall(200, 250, "/tax", "360").addUncommittedWrite(260).addCommit(300, "lines:7");

      assertThat(ordersAllConflicts(first, second)).isEqualTo(!writesFirst);
    }
  }

  @Test
  void leavesOverlappingRequestsUnordered() {
    ReplayPlan plan =
        TraceBuilder.planPair(createUpdate(1, 100, 9), createUpdate(2, 110, 9), Declarations.NONE);
    assertThat(listStartEdges(plan)).isEmpty();
    assertThat(plan.issueOrder()).isEmpty();
  }

  @Test
  void keepsOrderThatClockUncertaintyLeavesPossible() {
    ReplayPlan plan =
        TraceBuilder.planPair(createUpdate(1, 100, 9), createUpdate(2, 145, 8), Declarations.NONE);
    assertThat(listStartEdges(plan)).extracting(OutsideOrder.Edge::certain).containsExactly(false);
  }

  @Test
  void likelyOrderOmitsOnlyEdgesThatTheClockReadingsContradict() {
    ReplayPlan contradicted =
        TraceBuilder.planPair(createUpdate(1, 100, 9), createUpdate(2, 145, 8), Declarations.NONE);
    ReplayPlan supported =
        TraceBuilder.planPair(createUpdate(1, 100, 9), createUpdate(2, 153, 8), Declarations.NONE);

    assertThat(OutsideOrder.ofLikelyEdges(contradicted).isEmpty()).isTrue();
    assertThat(
            new OutsideOrder(contradicted).isStricterThan(OutsideOrder.ofLikelyEdges(contradicted)))
        .isTrue();
    assertThat(listStartEdges(supported))
        .extracting(OutsideOrder.Edge::certain)
        .containsExactly(false);
    assertThat(new OutsideOrder(supported).isStricterThan(OutsideOrder.ofLikelyEdges(supported)))
        .isFalse();
  }

  @Test
  void orderWithinTheClocksUncertaintyIsUnlikelyUnlessAValueShowsIt() {
    ReplayPlan plan =
        TraceBuilder.planPair(
            new TraceBuilder(1, 100, 202).addAccess(200, AccessType.APPEND, "orders", 2),
            new TraceBuilder(2, 204, 900)
                .addAccess(205, AccessType.READ, "orders", 77)
                .addAccess(400, AccessType.DELETE, "orders", 0),
            Declarations.NONE);

    assertThat(listStartEdges(plan)).extracting(OutsideOrder.Edge::certain).containsOnly(false);
    assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isTrue();
  }

  @Test
  @KnownBug("uncertain-reply")
  void replyWithinTheClocksUncertaintyOfAWriteIsNoLikelyOrder() {
    ReplayPlan plan =
        TraceBuilder.planPair(
            new TraceBuilder(1, 100, 900).addAccess(200, AccessType.APPEND, "orders", 2),
            new TraceBuilder(2, 50, 900)
                .addCall(60, 203, "/export", "ok")
                .addAccess(204, AccessType.READ, "orders", 77)
                .addAccess(400, AccessType.DELETE, "orders", 0),
            Declarations.NONE);

    assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isTrue();
  }

  @Test
  void orderAfterAWriteIsUnlikelyIfTheRequestStartedBeforeItsReply() {
    ReplayPlan plan =
        TraceBuilder.planPair(
            new TraceBuilder(1, 100, 900).addAccess(200, AccessType.APPEND, "orders", 2),
            new TraceBuilder(2, 200, 900)
                .addAccess(300, AccessType.READ, "orders", 1)
                .addAccess(400, AccessType.DELETE, "orders", 0),
            Declarations.NONE);

    assertThat(listStartEdges(plan)).extracting(OutsideOrder.Edge::certain).containsExactly(false);
    assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isTrue();
  }

  @Test
  void keepsTheClientsOrderWhenUncertaintyAllowsEdgesInBothDirections() {
    for (long debitEndMicros : new long[] {108, 200}) {
      TraceBuilder open =
          new TraceBuilder(1, 102, 106).addAccess(103, AccessType.WRITE, "stock", 9);
      TraceBuilder debit =
          new TraceBuilder(2, 100, debitEndMicros)
              .addAccess(101, AccessType.WRITE, "log", 1)
              .addAccess(103, AccessType.READ, "stock", 9)
              .addAccess(debitEndMicros - 2, AccessType.WRITE, "stock", 8);
      ReplayPlan plan = TraceBuilder.planPair(open, debit, Declarations.NONE);
      OutsideOrder order = new OutsideOrder(plan);

      assertThat(plan.actors().roots())
          .filteredOn(root -> order.listEdges(root).isEmpty())
          .extracting(root -> root.position().traceId())
          .containsExactly(1L);
      assertThat(order.ordersAllConflicts(0, 1)).isNotEqualTo(order.ordersAllConflicts(1, 0));
    }
  }

  @Test
  void dropsPossibleOrderThatStaleValueDisproves() {
    assertThat(
            listStartEdges(
                TraceBuilder.planPair(
                    createUpdate(1, 100, 9), createUpdate(2, 145, 9), Declarations.NONE)))
        .isEmpty();
  }

  @Test
  void dropsOrderAfterBlindWriteThatAnOverlappingReadFoundAbsent() {
    ReplayPlan plan = planBlindWrite(createCaller().addAbsentRead(201, "order"));

    assertThat(new OutsideOrder(plan).isEmpty()).isTrue();
  }

  @Test
  void keepsOrderAfterBlindWriteWhoseKeyIsAbsentCertainlyLater() {
    ReplayPlan plan = planBlindWrite(createCaller().addAbsentRead(300, "order"));

    assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isFalse();
  }

  @Test
  void orderAfterBlindWriteIsOnlyUnlikelyIfAThirdRequestMayHaveDeletedTheKey() {
    ReplayPlan plan =
        planBlindWrite(
            createCaller().addAbsentRead(201, "order"),
            new TraceBuilder(3, 90, 900).addAccess(198, AccessType.DELETE, "order", 0));

    assertThat(new OutsideOrder(plan).isEmpty()).isFalse();
    assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isTrue();
  }

  @Test
  void orderAfterBlindWriteIsUnlikelyIfAnOverlappingReadSawAnotherValue() {
    for (long value : List.of(6L, 7L)) {
      ReplayPlan plan =
          planBlindWrite(createCaller().addAccess(201, AccessType.READ, "order", value));

      assertThat(new OutsideOrder(plan).isEmpty()).isFalse();
      assertThat(OutsideOrder.ofLikelyEdges(plan).isEmpty()).isEqualTo(value == 6);
    }
  }

  @Test
  void respectsOutsideLockUnlessDeclaredQuery() {
    TraceBuilder holder =
        new TraceBuilder(1, 100, 900)
            .addCall(110, 120, "/lock", "granted")
            .addAccess(130, AccessType.READ, "stock", 9)
            .addAccess(140, AccessType.WRITE, "stock", 8);
    TraceBuilder waiter =
        new TraceBuilder(2, 101, 900)
            .addCall(111, 200, "/lock", "granted")
            .addAccess(230, AccessType.READ, "stock", 8)
            .addAccess(240, AccessType.WRITE, "stock", 7);
    Declarations query =
        new Declarations(
            List.of(
                new Dependency(
                    new Glob("*"),
                    new Glob("*/lock"),
                    Dependency.Kind.QUERY,
                    Dependency.IdempotencyKey.DEFAULT,
                    false)),
            List.of(),
            List.of());
    assertThat(
            new OutsideOrder(TraceBuilder.planPair(holder, waiter, Declarations.NONE))
                .ordersAllConflicts(0, 1))
        .isTrue();
    assertThat(
            new OutsideOrder(TraceBuilder.planPair(holder, waiter, query)).ordersAllConflicts(0, 1))
        .isFalse();
  }

  @Test
  void replaysReversalThatSlowReplyCaused() {
    TraceBuilder older =
        new TraceBuilder(1, 100, 105)
            .addCall(110, 500, "/check", "ok")
            .addAccess(510, AccessType.WRITE, "status", 2);
    TraceBuilder newer =
        new TraceBuilder(2, 200, 300).addAccess(210, AccessType.WRITE, "status", 3);
    OutsideOrder order = new OutsideOrder(TraceBuilder.planPair(older, newer, Declarations.NONE));
    assertThat(order.ordersAllConflicts(1, 0)).isTrue();
    assertThat(order.rulesOutHarm()).isFalse();
  }

  @Test
  void keepsCertainOrderAlthoughTheValueHasReturned() {
    assertThat(ordersAllConflicts(createLockedSale(1, 110), createLockedSale(2, 300))).isTrue();
  }

  @Test
  void keepsPossibleOrderIfAThirdRequestRestoredTheValue() {
    TraceBuilder restock =
        new TraceBuilder(3, 90, 900).addAccess(152, AccessType.WRITE, "stock", 9);
    ReplayPlan plan =
        new Planner(
                TraceBuilder.createCandidate(
                    createUpdate(1, 100, 9), createUpdate(2, 153, 9), restock),
                Declarations.NONE,
                service -> true)
            .planPair()
            .orElseThrow();

    assertThat(listStartEdges(plan)).isNotEmpty();
  }

  @Test
  void ordersRequestAfterWhatPrecededItsBlockingPop() {
    for (String pop : List.of("BLPOP grant 10 -> [grant ok]", "LPOP grant -> ok")) {
      TraceBuilder waiter =
          new TraceBuilder(2, 101, 900)
              .addRedis(200, pop)
              .addAccess(230, AccessType.READ, "stock", 8)
              .addAccess(240, AccessType.WRITE, "stock", 7);

      assertThat(ordersAllConflicts(createUpdate(1, 100, 9), waiter))
          .isEqualTo(pop.startsWith("BLPOP"));
    }
  }

  @Test
  void ordersConsumersOfOneQueueThatNeverRanTogether() {
    assertThat(ordersHandlers("high", 300)).isTrue();
    assertThat(ordersHandlers("high", 120)).isFalse();
  }

  @Test
  void ordersConsumersOfTwoQueuesOnlyAcrossAPossibleRestart() {
    assertThat(ordersHandlers("low", 500_000)).isTrue();
    assertThat(ordersHandlers("low", 300)).isFalse();
  }

  @Test
  void ordersConsumersOfTwoServicesOnlyIfTheyShareAQueue() {
    for (String queue : List.of("sales", "refunds")) {
      ReplayPlan plan =
          new Planner(
                  TraceBuilder.createCandidate(
                      addUpdate(
                          new TraceBuilder(1, 100, 100).setDelivery("BLPOP sales 1", "sales", "a"),
                          100,
                          9),
                      addUpdate(
                              new TraceBuilder(2, 500_000, 500_000)
                                  .setDelivery("BLPOP " + queue + " 1", queue, "b"),
                              500_000,
                              8)
                          .setService("standby"),
                      new TraceBuilder(3, 10, 50)
                          .addRedis(20, "RPUSH sales a -> 1")
                          .addRedis(30, "RPUSH " + queue + " b -> 1")),
                  Declarations.NONE,
                  service -> true)
              .planPair()
              .orElseThrow();

      assertThat(new OutsideOrder(plan).ordersAllConflicts(0, 1)).isEqualTo(queue.equals("sales"));
    }
  }

  @Test
  void ordersConsumersThatAreReplayedWithTheirPublishers() {
    ReplayPlan plan =
        TraceBuilder.planWorkflows(
            addUpdate(
                new TraceBuilder(1, 100, 100).setDelivery("BLPOP sales 1", "sales", "a"), 100, 9),
            addUpdate(
                new TraceBuilder(2, 300, 300).setDelivery("BLPOP sales 1", "sales", "b"), 300, 8),
            new TraceBuilder(3, 10, 50)
                .addRedis(20, "GET stock -> 9")
                .addRedis(30, "RPUSH sales a -> 1"),
            new TraceBuilder(4, 11, 50)
                .addRedis(21, "GET stock -> 9")
                .addRedis(31, "RPUSH sales b -> 2"));

    assertThat(
            new OutsideOrder(plan)
                .listEdges(plan.recording().getTrace(2).findRootEntry().orElseThrow()))
        .anyMatch(edge -> edge.certain() && Events.isWrite(edge.output()));
  }

  @Test
  void startsTheMessageOfThePreferredQueueFirst() {
    for (String poll : List.of("BLPOP high low 1", "BLPOP low high 1")) {
      assertThat(listStartEdges(planHandlers(poll, "low", 300)).isEmpty())
          .isEqualTo(poll.startsWith("BLPOP low"));
    }
  }

  /** Returns a request whose call is answered while the blind write is in flight. */
  private static TraceBuilder createCaller() {
    return new TraceBuilder(2, 101, 900).addCall(150, 200, "/review", "ok");
  }

  /** Plans {@code reader} with a request that sets {@code order} to 7 without reading it. */
  private static ReplayPlan planBlindWrite(TraceBuilder reader, TraceBuilder... related) {
    TraceBuilder writer =
        new TraceBuilder(1, 100, 900).addAccess(200, AccessType.WRITE, "order", 7);
    return new Planner(
            TraceBuilder.createCandidate(
                Stream.concat(Stream.of(writer, reader), Stream.of(related))
                    .toArray(TraceBuilder[]::new)),
            Declarations.NONE,
            service -> true)
        .planPair()
        .orElseThrow();
  }

  private static boolean ordersHandlers(String secondQueue, long secondMicros) {
    return new OutsideOrder(planHandlers("BLPOP low high 1", secondQueue, secondMicros))
        .ordersAllConflicts(0, 1);
  }

  /** A request publishes to the queue {@code high}, and then to {@code secondQueue}. */
  private static ReplayPlan planHandlers(String poll, String secondQueue, long secondMicros) {
    return new Planner(
            TraceBuilder.createCandidate(
                addUpdate(new TraceBuilder(1, 100, 100).setDelivery(poll, "high", "a"), 100, 9),
                addUpdate(
                    new TraceBuilder(2, secondMicros, secondMicros)
                        .setDelivery(poll, secondQueue, "b"),
                    secondMicros,
                    8),
                new TraceBuilder(3, 10, 50)
                    .addRedis(20, "RPUSH high a -> 1")
                    .addRedis(30, "RPUSH " + secondQueue + " b -> 1")),
            Declarations.NONE,
            service -> true)
        .planPair()
        .orElseThrow();
  }

  private static boolean ordersAllConflicts(TraceBuilder first, TraceBuilder second) {
    return new OutsideOrder(TraceBuilder.planPair(first, second, Declarations.NONE))
        .ordersAllConflicts(0, 1);
  }

  private static TraceBuilder createLockedSale(long traceId, long grantMicros) {
    return addUpdate(
        new TraceBuilder(traceId, 100 + traceId, 900).addCall(105, grantMicros, "/lock", "granted"),
        grantMicros,
        9);
  }

  private static List<OutsideOrder.Edge> listStartEdges(ReplayPlan plan) {
    return new OutsideOrder(plan).listEdges(plan.actors().roots().get(1));
  }

  private static TraceBuilder createUpdate(long traceId, long startMicros, long stock) {
    return addUpdate(new TraceBuilder(traceId, startMicros, startMicros + 100), startMicros, stock);
  }

  private static TraceBuilder addUpdate(TraceBuilder trace, long startMicros, long stock) {
    return trace
        .addAccess(startMicros + 1, AccessType.READ, "stock", stock)
        .addAccess(startMicros + 50, AccessType.WRITE, "stock", stock - 1);
  }
}
