package io.raceproof.collector.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.log.CopyKey;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MatchCacheTest {
  private static final CopyKey COPY = createKey(0);
  private static final long TRACE_ID = 10;
  private static final long MESSAGE_ID = 20;
  private static final Event READ = createEvent(1, List.of());
  private static final Event PUBLISH = createEvent(2, List.of(new MessageLink(MESSAGE_ID, 0)));

  @Test
  void eachIdHasItsOwnEventsOnce() {
    MatchCache cache = new MatchCache(1 << 20);

    cache.addEvents(COPY, Set.of(TRACE_ID, MESSAGE_ID), List.of(READ, PUBLISH));

    assertThat(cache.findEvents(COPY, Set.of(MESSAGE_ID))).containsExactly(PUBLISH);
    assertThat(cache.findEvents(COPY, Set.of(TRACE_ID, MESSAGE_ID)))
        .containsExactlyInAnyOrder(READ, PUBLISH);
  }

  @Test
  void eventThatWasFoundByItsMessageDoesNotStandForItsTrace() {
    MatchCache cache = new MatchCache(1 << 20);

    cache.addEvents(COPY, Set.of(MESSAGE_ID), List.of(PUBLISH));

    assertThat(cache.findEvents(COPY, Set.of(TRACE_ID, MESSAGE_ID))).isNull();
    assertThat(cache.findEvents(createKey(1), Set.of(MESSAGE_ID))).isNull();
  }

  @Test
  void leastRecentlyUsedBatchIsEvicted() {
    MatchCache cache = new MatchCache(3 * LookupResult.countBytes(READ));
    for (long sequence = 0; sequence < 3; sequence++) {
      cache.findEvents(COPY, Set.of(TRACE_ID));
      cache.addEvents(createKey(sequence), Set.of(TRACE_ID), List.of(READ));
    }

    assertThat(cache.findEvents(COPY, Set.of(TRACE_ID))).containsExactly(READ);
    assertThat(cache.findEvents(createKey(1), Set.of(TRACE_ID))).isNull();
  }

  private static CopyKey createKey(long sequence) {
    return new CopyKey(new BatchId(1, sequence), 0);
  }

  private static Event createEvent(int step, List<MessageLink> links) {
    return new Event(
        EventKind.COMMAND,
        new Origin(1, "shop", "shop-1", "build"),
        Site.of("shop", "POST /orders", List.of()),
        new Position(TRACE_ID, Label.of(step), 0, 0, 0),
        new TaskState(0, false, 0, 0),
        new Operation(Protocol.REDIS, "", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        links);
  }
}
