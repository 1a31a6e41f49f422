package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchWriter;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one {@link CheckoutService}. Every batch is encoded anew, so its values, message
 * ids and payload agree with its accesses. As the agent does, it holds a request's events until the
 * response, and lists their keys in its seals. Not thread-safe.
 */
public final class DeepCheckoutSource implements BatchSource {
  private static final int MAX_SERVICE_COUNT = 400;

  /** The encoder's buffers stay in the processor's cache if a thread's emitters share them. */
  private static final ThreadLocal<BatchWriter> WRITERS = ThreadLocal.withInitial(BatchWriter::new);

  private record EncodedBatch(Bytes bytes, int eventCount) {}

  private final CheckoutCell cell;
  private final long cellId;
  private final int serviceIndex;
  private final Origin origin;
  private final long phaseMicros;
  private final Map<Long, EncodedBatch> unreleased = new HashMap<>();

  /** The events of each request that has not responded. */
  private final Queue<List<Event>> heldRequests =
      new PriorityQueue<>(Comparator.comparingLong(DeepCheckoutSource::getResponseMicros));

  private @Nullable CheckoutService service;
  private long emittedEventCount;

  private DeepCheckoutSource(CheckoutCell cell, long cellId, int serviceIndex) {
    this.cell = cell;
    this.cellId = cellId;
    this.serviceIndex = serviceIndex;
    long emitterId = Hashing.combineHashes(cellId, serviceIndex);
    String name = Hop.getServiceName(serviceIndex);
    origin =
        new Origin(emitterId, name, name + "-" + Long.toHexString(emitterId), "5f1c9a7e03b2d846");
    phaseMicros = Math.floorMod(Hashing.mixBits(emitterId), Traffic.BATCH_MICROS);
  }

  /**
   * Returns the emitters of as few cells as hold them. All cells and seeds have the same services
   * and code sites, and their own keys.
   */
  public static List<BatchSource> createSources(long seed, int emitterCount, long emitterRate) {
    List<BatchSource> sources = new ArrayList<>();
    for (int cellCount = (emitterCount - 1) / MAX_SERVICE_COUNT + 1; cellCount > 0; cellCount--) {
      int serviceCount = (emitterCount - sources.size()) / cellCount;
      long cellId = Hashing.combineHashes(seed, cellCount);
      CheckoutCell cell = new CheckoutCell(cellId, serviceCount, serviceCount * emitterRate);
      for (int index = 0; index < serviceCount; index++) {
        sources.add(new DeepCheckoutSource(cell, cellId, index));
      }
    }
    return sources;
  }

  @Override
  public Origin getOrigin() {
    return origin;
  }

  @Override
  public long getDelayMicros(long sequence) {
    return phaseMicros + (sequence + 1) * Traffic.BATCH_MICROS;
  }

  @Override
  public Bytes createBatch(Stamp stamp, ByteWriter scratch) {
    return unreleased.computeIfAbsent(stamp.id().sequence(), unused -> encodeBatch(stamp)).bytes;
  }

  @Override
  public int releaseBatch(long sequence) {
    return Objects.requireNonNull(unreleased.remove(sequence)).eventCount;
  }

  private EncodedBatch encodeBatch(Stamp stamp) {
    if (service == null) {
      service =
          new CheckoutService(
              new Origin(
                  stamp.id().emitterId(),
                  origin.service(),
                  origin.instanceId(),
                  origin.buildDigest()),
              serviceIndex,
              cellId,
              stamp.startMicros());
    }
    long delayMicros = getDelayMicros(stamp.id().sequence());
    long createdMicros = stamp.startMicros() + delayMicros;
    for (CheckoutCell.Request request : cell.takeRequests(serviceIndex, delayMicros)) {
      service.recordRequest(request, heldRequests::add);
    }
    BatchWriter writer = WRITERS.get();
    while (!heldRequests.isEmpty() && getResponseMicros(heldRequests.element()) < createdMicros) {
      heldRequests.remove().forEach(writer::addEvent);
    }
    String queueKey = service.findQueueKey();
    if (queueKey != null) {
      writer.addDestination(DestinationIds.hashDestination(queueKey));
    }
    int eventCount = writer.getEventCount();
    emittedEventCount += eventCount;
    long acknowledgedCount = stamp.acknowledgedEventCount();
    return new EncodedBatch(
        writer.finishBatch(
            new BatchHeader(
                stamp.id(),
                eventCount,
                emittedEventCount - eventCount,
                createdMicros,
                new Seal(
                    createdMicros,
                    stamp.last() ? List.of() : listHeldAccesses(createdMicros),
                    stamp.last()),
                List.of(),
                new EmitterLedger(
                    emittedEventCount,
                    acknowledgedCount,
                    emittedEventCount - acknowledgedCount,
                    0,
                    0,
                    0),
                List.of())),
        eventCount);
  }

  /** Returns the earliest held access to each key that has started before {@code micros}. */
  private List<Seal.InFlightAccess> listHeldAccesses(long micros) {
    Map<Long, Long> startMicrosByKey = new HashMap<>();
    for (List<Event> events : heldRequests) {
      for (Event event : events) {
        for (Access access : event.accesses()) {
          if (event.position().startMicros() <= micros) {
            startMicrosByKey.merge(
                access.resource().hashKey(), event.position().startMicros(), Math::min);
          }
        }
      }
    }
    return startMicrosByKey.entrySet().stream()
        .map(entry -> new Seal.InFlightAccess(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static long getResponseMicros(List<Event> events) {
    return events.get(events.size() - 1).position().endMicros();
  }
}
