package io.raceproof.emitter;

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
import java.util.SplittableRandom;

final class SampleEvents {
  static final Origin ORIGIN = new Origin(11, "stock", "stock-1", "digest");

  private SampleEvents() {}

  /** Returns a write of {@code key} whose request is {@code byteCount} incompressible bytes. */
  static Event createWrite(String key, long micros, int byteCount) {
    byte[] request = new byte[byteCount];
    new SplittableRandom(micros).nextBytes(request);
    return new Event(
        EventKind.COMMAND,
        ORIGIN,
        Site.of("stock", "POST /", List.of()),
        new Position(micros, Label.of(1), micros, micros, micros),
        new TaskState(0, false, 0, 0),
        new Operation(
            Protocol.REDIS, "store", Bytes.wrap(request), Bytes.EMPTY, Completion.REPLIED),
        List.of(
            new Access(
                new Resource("store", key, ""),
                AccessType.WRITE,
                ValueSummary.UNKNOWN,
                ValueSummary.ofNumber(1))),
        List.of());
  }
}
