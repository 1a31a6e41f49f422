package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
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
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Small candidates of 400 services, each with a signature of its own. */
final class GeneratedClasses {
  static final int SERVICE_COUNT = 400;
  private static final int ENDPOINT_COUNT = 20;
  private static final int PATTERNS_PER_SERVICE = 5;

  private GeneratedClasses() {}

  static String getService(long index) {
    return "service-" + index % SERVICE_COUNT;
  }

  /** The witness's first trace id is {@code index}. Equal indexes give equal signatures. */
  static PackedCandidate createCandidate(long index, Anomaly anomaly, long seed) {
    long hash = Hashing.combineHashes(seed, index);
    String service = getService(index);
    String keyPrefix = service + ":" + (char) ('g' + Math.floorMod(hash, PATTERNS_PER_SERVICE));
    Resource resource = new Resource("redis://generated:6379/0", keyPrefix + ":" + index, "");
    Site site =
        Site.of(
            service,
            "POST /reserve",
            List.of(new CodeFrame("Generated" + index, "reserveStock", "", 1)));
    long micros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    List<Event> events =
        LongStream.of(index, -index)
            .mapToObj(
                traceId ->
                    new Event(
                        EventKind.COMMAND,
                        new Origin(1, service, service, "build"),
                        site,
                        new Position(traceId, Label.of(1), micros, micros, micros),
                        new TaskState(Math.floorMod(hash, ENDPOINT_COUNT), false, 0, 0),
                        new Operation(
                            Protocol.REDIS,
                            resource.store(),
                            Bytes.EMPTY,
                            Bytes.EMPTY,
                            Completion.REPLIED),
                        List.of(Access.of(resource, AccessType.WRITE)),
                        List.of()))
            .toList();
    Witness witness =
        new Witness(
            Signature.of(Hashing.hashText(keyPrefix), hash, site.id()),
            1,
            anomaly,
            resource.hashKey(),
            events.get(0).getId(),
            events.get(1).getId(),
            List.of(),
            micros,
            micros);
    return PackedCandidate.of(
        new Candidate(
            witness,
            events.stream()
                .map(event -> new Trace(event.position().traceId(), List.of(event)))
                .toList(),
            List.of()));
  }
}
