package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResponseShapesTest {
  @Test
  void headerDistinguishesResponses() {
    Event created = createEntry("idempotent-replayed", "false");
    Event replayed = createEntry("idempotent-replayed", "true");

    assertThat(ResponseShapes.describeResponse(created))
        .isNotEqualTo(ResponseShapes.describeResponse(replayed));
    assertThat(ResponseShapes.describeShape(created))
        .isNotEqualTo(ResponseShapes.describeShape(replayed));
  }

  @Test
  void eachValueOfRepeatedHeaderCounts() {
    assertThat(ResponseShapes.describeShape(createEntry("warning", "id 1", "stale", "end")))
        .isNotEqualTo(ResponseShapes.describeShape(createEntry("warning", "id 1", "new", "end")));
  }

  @Test
  void shapeOmitsNumbersInHeaders() {
    Event first = createEntry("x-remaining", "4");
    Event second = createEntry("x-remaining", "3");

    assertThat(ResponseShapes.describeResponse(first))
        .isNotEqualTo(ResponseShapes.describeResponse(second));
    assertThat(ResponseShapes.describeShape(first)).isEqualTo(ResponseShapes.describeShape(second));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{'gift':false,'express':true} | {'ok':true}                    | {'ok':false}",
        "{'from':'open','to':'closed'} | {'state':'open'}               | {'state':'closed'}",
        "{}                            | {'code':'A0000'}               | {'code':'B1001'}",
        "{'id':'e7100'}                | {'text':'Item e7100 is yours'} | {'text':'Item e7100 is sold'}"
      })
  void differenceThatIsNoEchoIsAnotherDecision(String request, String first, String second) {
    assertThat(ResponseShapes.describeShape(createExchange(request, first)))
        .isNotEqualTo(ResponseShapes.describeShape(createExchange(request, second)));
  }

  @Test
  void echoesTimesAndIdsAreNoDecision() {
    Event first =
        createExchange(
            "{'order':'e7100','user':'ann'}",
            "{'text':'Sent e7100.','user':'ann','at':'2027-01-10T08:00:01Z','id':'9f3c-77ab'}");
    Event second =
        createExchange(
            "{'order':'k2205','user':'bob'}",
            "{'text':'Sent k2205.','user':'bob','at':'2027-01-10T08:00:02Z','id':'10de-a4c1'}");

    assertThat(ResponseShapes.describeShape(first)).isEqualTo(ResponseShapes.describeShape(second));
  }

  private static Event createExchange(String requestJson, String responseJson) {
    Event entry = new TraceBuilder(1, 0, 10).build().events().get(0);
    Operation operation = entry.operation();
    return entry.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            new RecordedRequest("POST", "/orders", List.of(), createBody(requestJson)).encode(),
            new RecordedResponse(200, List.of(), createBody(responseJson)).encode(),
            operation.completion()));
  }

  private static HttpBody createBody(String singleQuotedJson) {
    return HttpBody.of(Bytes.ofUtf8(singleQuotedJson.replace('\'', '"')));
  }

  private static Event createEntry(String headerName, String... values) {
    Event entry = new TraceBuilder(1, 0, 10).build().events().get(0);
    Operation operation = entry.operation();
    List<HttpHeader> headers =
        Stream.of(values).map(value -> new HttpHeader(headerName, value)).toList();
    return entry.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            operation.request(),
            new RecordedResponse(200, headers, HttpBody.of(Bytes.ofUtf8("ok"))).encode(),
            operation.completion()));
  }
}
