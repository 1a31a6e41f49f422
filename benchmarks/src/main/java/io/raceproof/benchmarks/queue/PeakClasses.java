package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The classes of a fleet in deep checkouts: a few thousand signatures with ever new callers, of
 * which a tenth shows an anomaly, and one class in ten of new code. A negative index is that of a
 * planted bug. Thread-safe.
 */
final class PeakClasses {
  private static final int SHARED_SIGNATURE_COUNT = 4000;
  private static final int CALLER_COUNT = 60;
  private static final int EVENTS_PER_TRACE = 200;
  private static final int BODY_DIGIT_COUNT = 450;

  private final long seed;

  /** The traces of two checkouts, about 100 KB. The leader needs none to match its witness. */
  private final byte[] compressedTraces;

  PeakClasses(long seed) {
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    compressedTraces =
        CompressedJson.encodeValue(
            new Candidate(
                createWitness(1, 0),
                LongStream.of(1, 2).mapToObj(traceId -> createTrace(traceId, random)).toList(),
                List.of()));
  }

  /** Returns an occurrence of the class {@code index} that ends at {@code micros}. */
  Witness createWitness(long index, long micros) {
    long hash = Hashing.combineHashes(seed, index);
    long signatureIndex = getSignatureIndex(index);
    long codeId = Hashing.combineHashes(signatureIndex, seed);
    boolean sampled = index >= 0 && signatureIndex < SHARED_SIGNATURE_COUNT;
    return new Witness(
        Signature.of(Hashing.hashText(getService(index)), codeId, codeId + 1),
        hash,
        index < 0 || (sampled && Math.floorMod(hash >> 8, 9) == 0)
            ? Anomaly.OVERWRITTEN_READ
            : Anomaly.NONE,
        Hashing.combineHashes(hash, micros),
        new EventId(hash + micros, StepPath.of(3, 2, 4, 1)),
        new EventId(hash - micros, StepPath.of(5, 1, 2, 2)),
        List.of(hash ^ micros),
        micros - 5000,
        micros,
        List.of(),
        sampled
            ? new SampleGroups(
                List.of(codeId),
                List.of(
                    codeId + 1 + Math.floorMod(hash >> 16, CALLER_COUNT),
                    codeId + 1 + Math.floorMod(hash >> 32, CALLER_COUNT)))
            : null);
  }

  private long getSignatureIndex(long index) {
    if (index < 0) {
      return index;
    }
    return index % 10 == 0
        ? SHARED_SIGNATURE_COUNT + index + index / 10
        : Math.floorMod(Hashing.combineHashes(index, seed), SHARED_SIGNATURE_COUNT);
  }

  String getService(long index) {
    return GeneratedClasses.getService(Math.abs(getSignatureIndex(index)));
  }

  /** The index follows the gzip stream, whose readers ignore it. */
  PackedCandidate createCandidate(long index, Witness witness) {
    String service = getService(index);
    long codeId = witness.signature().firstSiteId();
    return new PackedCandidate(
        witness.withSampleGroups(null),
        new ConflictSummary(
            "Conflicting accesses to " + service + ":cache:60:95 in " + service + " POST /step",
            List.of(service + ":cache:60:95"),
            List.of(service, "storefront"),
            codeId,
            1,
            witness.classId(),
            40,
            List.of(createSite(service, 1), createSite(service, 2)),
            new ConflictHints(codeId, /* likelyHarmless= */ index >= 0 && index % 50 != 0)),
        List.of(),
        Bytes.wrap(
            ByteBuffer.allocate(compressedTraces.length + 2 * Long.BYTES)
                .put(compressedTraces)
                .putLong(witness.endMicros())
                .putLong(index)
                .array()));
  }

  static long readIndex(ReplayJob job) {
    byte[] bytes = job.compressedCandidate().unwrap();
    return ByteBuffer.wrap(bytes).getLong(bytes.length - Long.BYTES);
  }

  private static Site createSite(String service, int line) {
    return Site.of(
        service,
        "POST /" + service + "/step",
        IntStream.range(0, 4)
            .mapToObj(
                depth ->
                    new CodeFrame(
                        "com.example.shop.Handler" + depth, "loadValue", "Handler.java", line))
            .toList());
  }

  private static Trace createTrace(long traceId, SplittableRandom random) {
    return new Trace(
        traceId,
        IntStream.range(0, EVENTS_PER_TRACE)
            .mapToObj(
                step -> {
                  String service = GeneratedClasses.getService(step / 5);
                  StringBuilder value = new StringBuilder();
                  random.ints(BODY_DIGIT_COUNT, 0, 10).forEach(value::append);
                  Resource resource = new Resource("redis://generated:6379/0", "key:" + step, "");
                  return new Event(
                      EventKind.COMMAND,
                      new Origin(step / 5, service, service, "build"),
                      createSite(service, step),
                      new Position(traceId, Label.of(step + 1), step, step, step),
                      new TaskState(1, false, 0, 0),
                      new Operation(
                          Protocol.REDIS,
                          resource.store(),
                          Bytes.ofUtf8("GET " + resource.key()),
                          Bytes.ofUtf8(value.toString()),
                          Completion.REPLIED),
                      List.of(Access.of(resource, AccessType.READ)),
                      List.of());
                })
            .toList());
  }
}
