package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RejectedRequestsTest {
  @ParameterizedTest
  @CsvSource({
    "200,401,401,true",
    "201,500,403,true",
    "200,401,200,false",
    "200,409,409,true",
    "200,404,404,true",
    "200,409,200,false",
    "500,500,500,false"
  })
  void doubtsOnlyARequestThatNoSerialRunAdmits(
      int recordedStatus, int firstStatus, int secondStatus, boolean expected) {
    List<Event> injected = List.of(createEntry(firstStatus), createEntry(secondStatus));

    assertThat(
            RejectedRequests.findDoubt(List.of(createEntry(recordedStatus)), injected).isPresent())
        .isEqualTo(expected);
  }

  private static Event createEntry(int status) {
    Bytes response = new RecordedResponse(status, List.of(), HttpBody.of(Bytes.EMPTY)).encode();
    return new Event(
        EventKind.ENTRY,
        new Origin(1, "shop", "shop-1", ""),
        Site.of("shop", "POST /cart", List.of()),
        new Position(1, Label.of(0), 0, 0, 0),
        new TaskState(0, false, 0, 0),
        new Operation(Protocol.HTTP, ":8080", Bytes.EMPTY, response, Completion.REPLIED),
        List.of(),
        List.of());
  }
}
