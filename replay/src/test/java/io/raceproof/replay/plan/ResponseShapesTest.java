package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
