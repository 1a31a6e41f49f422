package io.raceproof.sandbox.testbed;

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
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.sandbox.router.Destination;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StartupRepliesTest {
  private static final RecordedRequest REQUEST =
      new RecordedRequest("GET", "/settings", List.of(), HttpBody.of(Bytes.EMPTY));

  private final StartupReplies replies =
      new StartupReplies(keys -> List.of(createCall(StartupCalls.getService(keys.get(0)))));

  @BeforeEach
  void fetchRecordings() {
    replies.fetchRecording("loyalty");
    replies.fetchRecording("shop");
  }

  @Test
  void prefersTheCallersOwnReplyToANewerOneOfAnotherService() {
    assertThat(findReply(Set.of("loyalty"), "replica")).contains("loyalty");
    assertThat(findReply(Set.of("loyalty"), "shop")).contains("loyalty");
  }

  @Test
  void tellsSeveralCallersApartByTheHost() {
    assertThat(findReply(Set.of("loyalty", "shop"), "loyalty")).contains("loyalty");
    assertThat(findReply(Set.of("loyalty", "shop"), "shop")).contains("shop");
  }

  @Test
  void lendsAnotherServicesReplyOnlyForTheSameHost() {
    assertThat(findReply(Set.of("billing"), "shop")).contains("shop");
    assertThat(findReply(Set.of("billing"), "billing")).isEmpty();
  }

  private Optional<String> findReply(Set<String> callers, String host) {
    return replies
        .findReply(callers::contains, new Destination("127.0.0.9", 80, Set.of(host)), REQUEST)
        .map(response -> response.body().content().toUtf8());
  }

  /** The host and the reply are the name of {@code service}. The shop started last. */
  private static Trace createCall(String service) {
    long micros = service.equals("shop") ? 200 : 100;
    Bytes response =
        new RecordedResponse(200, List.of(), HttpBody.of(Bytes.ofUtf8(service))).encode();
    return new Trace(
        micros,
        List.of(
            new Event(
                EventKind.CALL,
                new Origin(micros, service, "", ""),
                Site.of(service, "", List.of()),
                new Position(micros, Label.of(1), micros, micros, micros),
                new TaskState(0, false, 0, 0),
                new Operation(
                    Protocol.HTTP, service + ":80", REQUEST.encode(), response, Completion.REPLIED),
                List.of(),
                List.of())));
  }
}
