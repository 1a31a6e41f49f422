package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkflowsTest {
  @Test
  void joinsEachPaymentToTheOrderThatReturnedItsId() {
    ReplayPlan plan =
        planWorkflows(
                createPayment(3, 72),
                createPayment(4, 71),
                createOrder(1, 71),
                createOrder(2, 72),
                createOrder(0, 70))
            .orElseThrow();

    assertThat(listTraceIds(plan)).containsExactly(List.of(1L, 4L), List.of(2L, 3L));
    assertThat(plan.issueOrder()).isEmpty();
    assertThat(new OutsideOrder(plan).rulesOutHarm()).isFalse();
    assertThat(new OutsideOrder(plan).listEdges(plan.actors().followUps().get(1).entry()))
        .extracting(edge -> edge.output().position().traceId())
        .contains(2L, 3L);
  }

  @Test
  @KnownBug("long-workflow")
  void joinsAWorkflowOfThreeRequests() {
    List<TraceBuilder> traces = new ArrayList<>();
    for (long id = 1; id <= 2; id++) {
      traces.add(0, createPayment(id + 4, 80 + id));
      traces.add(createOrder(id, 70 + id));
      traces.add(
          startTrace(id + 2)
              .setExchange("/quotes?order=" + (70 + id), "{\"id\":" + (80 + id) + "}")
              .addAccess(100 * id + 210, AccessType.READ, "order:" + (70 + id), 1)
              .addAccess(100 * id + 220, AccessType.WRITE, "order:" + (80 + id), 1));
    }

    assertThat(planWorkflows(traces.toArray(TraceBuilder[]::new)).map(WorkflowsTest::listTraceIds))
        .contains(List.of(List.of(1L, 3L, 5L), List.of(2L, 4L, 6L)));
  }

  /** The id was the client's own, or the record is not private, or the id was not returned. */
  @ParameterizedTest
  @CsvSource({"/orders/71, order:71, 71", "/orders, sales, 71", "/orders, order:71, 5"})
  void leavesUnrelatedRequestsApart(String uri, String writtenKey, long returnedId) {
    TraceBuilder unrelated =
        new TraceBuilder(1, 100, 150)
            .setExchange(uri, "{\"id\":" + returnedId + "}")
            .addAccess(110, AccessType.READ, "stock", 1)
            .addAccess(120, AccessType.WRITE, writtenKey, 1);

    assertThat(
            planWorkflows(
                createPayment(3, 72), createPayment(4, 71), unrelated, createOrder(2, 72)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"order:71, true", "sales, false"})
  void joinsByAnIdThatTheClientChoseIfItNamesTheRecord(String writtenKey, boolean joined) {
    TraceBuilder[] traces = {
      createPayment(3, 72),
      createPayment(4, 71),
      new TraceBuilder(1, 100, 150)
          .setExchange("/orders/71", "ok")
          .addAccess(110, AccessType.READ, "stock", 1)
          .addAccess(120, AccessType.WRITE, writtenKey, 1),
      createOrder(2, 72).setExchange("/orders/72", "ok")
    };
    Optional<ReplayPlan> plan =
        new Planner(TraceBuilder.createCandidate(traces), Declarations.NONE, service -> true)
            .planChosenWorkflows();

    assertThat(plan.map(WorkflowsTest::listTraceIds))
        .isEqualTo(
            joined ? Optional.of(List.of(List.of(1L, 4L), List.of(2L, 3L))) : Optional.empty());
  }

  @Test
  void joinsByAnAllocatedIdThatEqualsAnArgument() {
    TraceBuilder order =
        createOrder(1, 2)
            .setExchange("/orders?quantity=2", "{\"id\":2}")
            .addAccess(130, AccessType.INCREMENT, "sequence", 2);

    assertThat(planWorkflows(createPayment(3, 2), createPayment(4, 3), order, createOrder(2, 3)))
        .isPresent();
  }

  @Test
  void bindsOnlyTheIdThatTheRunReturned() {
    FollowUp followUp =
        planWorkflows(
                createPayment(3, 5), createPayment(4, 6), createOrder(1, 5), createOrder(2, 6))
            .orElseThrow()
            .actors()
            .followUps()
            .get(0);

    assertThat(followUp.bindIds(createOrder(1, 909).build().findRootEntry().orElseThrow()))
        .map(entry -> RecordedRequest.decode(entry.operation().request()).uri())
        .contains("/shops/5/orders/909/pay?quantity=5");
    assertThat(
            followUp.bindIds(
                new TraceBuilder(1, 100, 150)
                    .setExchange("/orders", "{\"error\":5}")
                    .getLastEvent()))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"members, true", "settings, false"})
  void joinsDeliveriesToPublishersThatCheckedTheKey(String checkedKey, boolean joined) {
    Optional<ReplayPlan> plan =
        planWorkflows(
            createDelivery(3, 1),
            createDelivery(4, 2),
            createPublisher(1, checkedKey),
            createPublisher(2, checkedKey));

    assertThat(plan.map(WorkflowsTest::listTraceIds))
        .isEqualTo(
            joined ? Optional.of(List.of(List.of(1L, 3L), List.of(2L, 4L))) : Optional.empty());
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE, WRITE, true",
    "INCREMENT, WRITE, false",
    "READ, WRITE, false",
    "WRITE, CLAIM, false"
  })
  void joinsOverwritingDeliveriesToPublishersWithConflictingWrites(
      AccessType sourceType, AccessType copyType, boolean joined) {
    TraceBuilder[] traces = new TraceBuilder[4];
    for (int id = 1; id <= 2; id++) {
      traces[id - 1] =
          startTrace(id + 2L).setMessage(id).addAccess(100L * id + 210, copyType, "copy", id);
      traces[id + 1] =
          startTrace(id)
              .addAccess(100L * id + 10, sourceType, "source", id)
              .addAccess(100L * id + 20, AccessType.APPEND, "queue", id)
              .setMessage(id);
    }

    assertThat(planWorkflows(traces).isPresent()).isEqualTo(joined);
  }

  @Test
  void keepsTwoDeliveriesOfOnePublisherAsActors() {
    assertThat(
            planWorkflows(
                createDelivery(3, 1), createDelivery(4, 1), createPublisher(1, "members")))
        .isEmpty();
  }

  private static List<List<Long>> listTraceIds(ReplayPlan plan) {
    return plan.listActors().stream()
        .map(
            actor ->
                plan.eventsByActor().get(actor).stream()
                    .map(event -> event.position().traceId())
                    .distinct()
                    .toList())
        .toList();
  }

  private static Optional<ReplayPlan> planWorkflows(TraceBuilder... traces) {
    return new Planner(TraceBuilder.createCandidate(traces), Declarations.NONE, service -> true)
        .planWorkflows();
  }

  private static TraceBuilder startTrace(long traceId) {
    return new TraceBuilder(traceId, 100 * traceId, 100 * traceId + 50);
  }

  private static TraceBuilder createOrder(long traceId, long orderId) {
    return startTrace(traceId)
        .setExchange("/orders", "{\"id\":" + orderId + "}")
        .addAccess(100 * traceId + 10, AccessType.READ, "stock", 1)
        .addAccess(100 * traceId + 20, AccessType.WRITE, "order:" + orderId, 1);
  }

  private static TraceBuilder createPayment(long traceId, long orderId) {
    return startTrace(traceId)
        .setExchange("/shops/5/orders/" + orderId + "/pay?quantity=5", "paid")
        .addAccess(100 * traceId + 10, AccessType.READ, "order:" + orderId, 1)
        .addAccess(100 * traceId + 15, AccessType.INCREMENT, "sales", traceId)
        .addAccess(100 * traceId + 20, AccessType.INCREMENT, "stock", 3 - traceId);
  }

  private static TraceBuilder createPublisher(long traceId, String checkedKey) {
    return startTrace(traceId)
        .addAccess(100 * traceId + 10, AccessType.READ, checkedKey, 0)
        .addAccess(100 * traceId + 20, AccessType.APPEND, "queue", 1)
        .setMessage(traceId);
  }

  private static TraceBuilder createDelivery(long traceId, long messageId) {
    return startTrace(traceId)
        .setMessage(messageId)
        .addAccess(100 * traceId + 10, AccessType.CLAIM, "members", 1);
  }
}
