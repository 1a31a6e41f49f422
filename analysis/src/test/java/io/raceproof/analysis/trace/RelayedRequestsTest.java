package io.raceproof.analysis.trace;

import static io.raceproof.analysis.trace.HopEvents.RELAY_A;
import static io.raceproof.analysis.trace.HopEvents.RELAY_B;
import static io.raceproof.analysis.trace.HopEvents.createAccess;
import static io.raceproof.analysis.trace.HopEvents.createCandidate;
import static io.raceproof.analysis.trace.HopEvents.createExchange;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EntryPoints;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayedRequestsTest {
  private static final Event ROOT = createExchange(EventKind.ENTRY, 1, "0", "shop", "/pay", 0, 900);
  private static final Event CALL =
      createExchange(EventKind.CALL, 1, "1", "shop", "/hop", 100, 500);

  @Test
  void requestsThatDidNotOverlapAreOrderedByTime() {
    Candidate candidate = orderSiblings(200, 300);

    assertThat(candidate.witness().first().path()).hasToString("1.1.1");
    assertThat(candidate.witness().second().path()).hasToString("1.2.1");
    assertThat(compareAccesses(candidate)).isEqualTo(Label.Order.BEFORE);
    assertThat(candidate.omissions()).isEmpty();
  }

  @Test
  void requestsThatOverlappedAreConcurrent() {
    assertThat(compareAccesses(orderSiblings(300, 200))).isEqualTo(Label.Order.CONCURRENT);
  }

  @Test
  void overlapWithinTheClockErrorNeitherRacesNorClears() {
    Candidate candidate = orderSiblings(205, 200);

    assertThat(compareAccesses(candidate)).isEqualTo(Label.Order.BEFORE);
    assertThat(candidate.omissions()).singleElement().asString().contains("clock uncertainty");
  }

  @Test
  void callerFollowsOnlyARequestThatWasAnsweredBeforeItsReply() {
    assertThat(compareAccesses(orderCallee(400))).isEqualTo(Label.Order.BEFORE);
    assertThat(compareAccesses(orderCallee(600))).isEqualTo(Label.Order.CONCURRENT);
  }

  @Test
  void hopBehindAHopIsOrderedToo() {
    String outer = "1." + RELAY_A;
    String inner = outer + ".1." + RELAY_B;
    Candidate candidate =
        RelayedRequests.orderCandidate(
            createCandidate(
                createAccess(1, inner + ".1", "stock", AccessType.WRITE, 250),
                createAccess(1, "2", "shop", AccessType.WRITE, 700),
                ROOT,
                CALL,
                createEntry(outer, "cart", 150, 450),
                createExchange(EventKind.CALL, 1, outer + ".1", "cart", "/hop", 200, 400),
                createEntry(inner, "stock", 230, 300)));

    assertThat(candidate.witness().first().path()).hasToString("1.1.1.1.1");
    assertThat(compareAccesses(candidate)).isEqualTo(Label.Order.BEFORE);
  }

  @Test
  void firstRequestOfAHopThatCopiesAllHeadersBecomesAnEntryPoint() {
    Candidate candidate =
        RelayedRequests.orderCandidate(
            createCandidate(
                createAccess(1, "1.1", "stock", AccessType.READ, 160),
                createAccess(1, "1." + RELAY_B + ".1", "stock", AccessType.WRITE, 350),
                ROOT,
                CALL,
                createEntry("1", "stock", 150, 200),
                createEntry("1." + RELAY_B, "stock", 300, 400)));

    assertThat(candidate.witness().first().path()).hasToString("1.1.1");
    assertThat(candidate.witness().second().path()).hasToString("1.2.1");
    assertThat(new EntryPoints(candidate.traces().get(0).events()).listEntries(CALL)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"receipt, 1.1.0", "ok, 1.0"})
  void calleeIsDirectOnlyIfTheCallGotItsResponse(String reply, String expectedPath) {
    Operation operation = CALL.operation();
    Bytes response =
        new RecordedResponse(200, List.of(), HttpBody.of(Bytes.ofUtf8(reply))).encode();
    Event call =
        CALL.withOperation(operation.withContent(operation.request(), response, Bytes.EMPTY));

    Trace trace =
        RelayedRequests.orderTrace(
            new Trace(1, List.of(ROOT, call, createEntry("1", "stock", 150, 200))));

    assertThat(trace.events().get(2).getPath()).hasToString(expectedPath);
  }

  private static Candidate orderSiblings(long firstEndMicros, long secondStartMicros) {
    return RelayedRequests.orderCandidate(
        createCandidate(
            createAccess(1, "1." + RELAY_A + ".1", "stock", AccessType.WRITE, 160),
            createAccess(1, "1." + RELAY_B + ".1", "cart", AccessType.WRITE, 350),
            ROOT,
            CALL,
            createEntry("1." + RELAY_A, "stock", 150, firstEndMicros),
            createEntry("1." + RELAY_B, "cart", secondStartMicros, 400)));
  }

  private static Candidate orderCallee(long endMicros) {
    return RelayedRequests.orderCandidate(
        createCandidate(
            createAccess(1, "1." + RELAY_A + ".1", "stock", AccessType.WRITE, 160),
            createAccess(1, "2", "shop", AccessType.WRITE, 700),
            ROOT,
            CALL,
            createEntry("1." + RELAY_A, "stock", 150, endMicros)));
  }

  private static Event createEntry(String branch, String service, long start, long end) {
    return createExchange(EventKind.ENTRY, 1, branch + ".0", service, "/buy", start, end);
  }

  private static Label.Order compareAccesses(Candidate candidate) {
    Witness witness = candidate.witness();
    Label first = candidate.findEvent(witness.first()).orElseThrow().position().label();
    return first.compareCausally(
        candidate.findEvent(witness.second()).orElseThrow().position().label());
  }
}
