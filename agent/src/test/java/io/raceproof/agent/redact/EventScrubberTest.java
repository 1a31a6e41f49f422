package io.raceproof.agent.redact;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventScrubberTest {
  @Test
  void dropsTheFoldedCopyOfAKeyWithACredential() {
    EntryCredentials credentials = new EntryCredentials("/login");
    credentials.addHeader(
        "Zq8LmT4vXw9RkP2b", "Aa1BbC2dEe3FgH4i", EntryCredentials.Source.RESPONSE_HEADER);
    String store = "mysql://1/shop";
    List<Access> accesses =
        Stream.of("logins:id=Zq8LmT4vXw9RkP2b", "logins:id=zq8lmt4vxw9rkp2b", "logins:user_id=7")
            .map(
                key ->
                    new Access(
                        new Resource(store, key, ""),
                        AccessType.APPEND,
                        ValueSummary.UNKNOWN,
                        ValueSummary.UNKNOWN))
            .toList();
    Event insert =
        new Event(
            EventKind.COMMAND,
            new Origin(1, "shop", "shop-1", ""),
            Site.of("shop", "POST /login", List.of()),
            new Position(1, Label.of(1), 0, 0, 0),
            new TaskState(0, false, 0, 0),
            new Operation(Protocol.SQL, store, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
            accesses,
            List.of());

    assertThat(new EventScrubber(credentials).scrubEvent(insert).accesses())
        .map(access -> access.resource().key())
        .containsExactly("logins:id=Aa1BbC2dEe3FgH4i", "logins:user_id=7");
  }
}
