package io.raceproof.analysis.trace;

import static io.raceproof.analysis.trace.HopEvents.KEY;
import static io.raceproof.analysis.trace.HopEvents.createAccess;
import static io.raceproof.analysis.trace.HopEvents.createExchange;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageSenders;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostLinkTest {
  private static final long MILLI = 1000;

  @Test
  void requestThatRepeatsTheCallIsItsProbableChild() {
    assertThat(judgeRequest("/api/set/1001", "/set/1001", 100, 110)).containsExactly(true);
  }

  @Test
  void rewrittenRequestThatFillsTheCallIsItsProbableChild() {
    assertThat(judgeRequest("/orders/1001/pay", "/set/1001", 12, 300)).containsExactly(true);
  }

  @Test
  void shortRequestInsideALongCallIsOnlyAPossibleChild() {
    assertThat(judgeRequest("/charges/1001", "/cancel/1001", 100, 110)).containsExactly(false);
  }

  @Test
  void requestWithoutACommonIdIsOnlyAPossibleChild() {
    assertThat(judgeRequest("/charges/777", "/restock/1001", 12, 300)).containsExactly(false);
  }

  @Test
  @KnownBug("translating-get-hop")
  void requestInsideAGetWithoutACommonIdIsAPossibleChild() {
    Event call = createExchange(EventKind.CALL, 1, "1", "shop", "/sync/777", 10, 310);
    Operation operation = call.operation();
    Bytes request =
        new RecordedRequest("GET", "/sync/777", List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    Trace parent =
        new Trace(
            1,
            List.of(
                createExchange(EventKind.ENTRY, 1, "0", "shop", "/pay/1001", 0, 400),
                call.withOperation(
                    operation.withContent(request, operation.response(), Bytes.EMPTY))));
    Trace child =
        new Trace(
            2, List.of(createExchange(EventKind.ENTRY, 2, "0", "cart", "/set/1001", 20, 300)));

    assertThat(LostLink.listLinks(child, List.of(parent), KEY.hashKey())).isNotEmpty();
  }

  @Test
  void ordinaryTrafficDuringAThirdPartyCallIsNoChild() {
    assertThat(judgeRequest("/charges/1001", "/pay/1001", 12, 300)).as("same endpoint").isEmpty();
    assertThat(judgeRequest("/charges/1001", "/cancel/1001", 5, 300)).as("starts before").isEmpty();
    assertThat(judgeRequest("/charges/1001", "/cancel/1001", 12, 320)).as("ends after").isEmpty();
  }

  @Test
  void callWithARecordedCalleeHasNoOtherChild() {
    Event callee =
        createExchange(EventKind.ENTRY, 1, "1.1.0", "cart", "/add/1001", 20 * MILLI, 30 * MILLI);

    assertThat(judgeRequest("/set/1001", "/set/1001", 100, 110, callee)).isEmpty();
  }

  @Test
  void requestWithACopyOfTheContextIsAChildBesideTheRecordedCallee() {
    Trace parent =
        new Trace(
            1,
            List.of(
                createExchange(EventKind.ENTRY, 1, "0", "shop", "/pay", 0, 400),
                createExchange(EventKind.CALL, 1, "1", "shop", "/hop", 10, 310),
                createExchange(EventKind.ENTRY, 1, "1.0", "cart", "/validate", 20, 300)));
    Event root = createExchange(EventKind.ENTRY, 2, "0", "cart", "/authorize", 30, 200);
    CausalContext context = new CausalContext(1, Label.of(1), 0, 10, 0, false, 0);
    Trace child =
        new Trace(
            2,
            List.of(
                root.withOperation(MessageSenders.addSenderContext(root.operation(), context))));

    assertThat(LostLink.listLinks(child, List.of(parent), KEY.hashKey()))
        .map(LostLink::probable)
        .containsExactly(true);
  }

  /** Returns whether each link to a call from 10 to 310 ms is probable. */
  private static List<Boolean> judgeRequest(
      String callUri, String uri, long startMillis, long endMillis, Event... callees) {
    List<Event> events = new ArrayList<>(List.of(callees));
    events.add(createExchange(EventKind.ENTRY, 1, "0", "shop", "/pay/1001", 0, 400 * MILLI));
    events.add(createExchange(EventKind.CALL, 1, "1", "shop", callUri, 10 * MILLI, 310 * MILLI));
    Trace child =
        new Trace(
            2,
            List.of(
                createExchange(
                    EventKind.ENTRY, 2, "0", "shop", uri, startMillis * MILLI, endMillis * MILLI),
                createAccess(2, "1", "shop", AccessType.WRITE, startMillis * MILLI)));
    return LostLink.listLinks(child, List.of(new Trace(1, events)), KEY.hashKey()).stream()
        .map(LostLink::probable)
        .toList();
  }
}
