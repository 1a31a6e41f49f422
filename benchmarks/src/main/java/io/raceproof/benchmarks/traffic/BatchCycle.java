package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.batch.AccessSite;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchSections;
import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Origin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One emitter's endless sequence of batches. Each reuses a template's compressed payload and
 * replaces its header, base time, trace ids and key hashes, so the key names in payloads do not
 * match the hashes that analysis sees. Immutable.
 */
public final class BatchCycle implements BatchSource {
  private record Template(BatchSections sections, int eventCount, BitSet sharedKeyIndexes) {}

  private final Origin origin;
  private final long phaseMicros;
  private final long storeHash;
  private final List<Template> templates = new ArrayList<>();
  private final List<AccessSite> extraSites;
  private final int inFlightCount;

  BatchCycle(Origin origin, long phaseMicros, long sharedPatternId, List<Batch> batches) {
    this.origin = origin;
    this.phaseMicros = phaseMicros;
    this.storeHash = Hashing.hashText(origin.service());
    this.extraSites = List.of();
    this.inFlightCount = 0;
    for (Batch batch : batches) {
      BatchSections sections = batch.sections();
      Map<Long, Long> patternIds = new HashMap<>();
      batch.readAccesses(access -> patternIds.put(access.keyHash(), access.patternId()));
      BitSet sharedKeyIndexes = new BitSet();
      IntStream.range(0, sections.keyHashes().length)
          .filter(
              index -> Objects.equals(patternIds.get(sections.keyHashes()[index]), sharedPatternId))
          .forEach(sharedKeyIndexes::set);
      templates.add(new Template(sections, batch.header().eventCount(), sharedKeyIndexes));
    }
  }

  private BatchCycle(BatchCycle source, List<AccessSite> extraSites, int inFlightCount) {
    this.origin = source.origin;
    this.phaseMicros = source.phaseMicros;
    this.storeHash = source.storeHash;
    this.templates.addAll(source.templates);
    this.extraSites = extraSites;
    this.inFlightCount = inFlightCount;
  }

  /**
   * Returns a cycle whose absence causes defects as large as a live service's: each batch also
   * names {@code patternIds}, and each seal lists {@code inFlightCount} accesses.
   */
  public BatchCycle withLargerDefects(List<Long> patternIds, int inFlightCount) {
    return new BatchCycle(
        this,
        patternIds.stream().map(id -> new AccessSite(id, 0, id, 0, false, false)).toList(),
        inFlightCount);
  }

  @Override
  public Origin getOrigin() {
    return origin;
  }

  @Override
  public long getDelayMicros(long sequence) {
    return phaseMicros + (sequence + 1) * Traffic.BATCH_MICROS;
  }

  public int getEventCount(long sequence) {
    return getTemplate(sequence).eventCount;
  }

  @Override
  public int releaseBatch(long sequence) {
    return getEventCount(sequence);
  }

  @Override
  public Bytes createBatch(Stamp stamp, ByteWriter scratch) {
    return createSections(stamp.id().sequence(), stamp.startMicros(), 0)
        .encodeBatch(createHeader(stamp), scratch);
  }

  public Seal createSeal(long sequence, long startMicros, boolean last) {
    long throughMicros = startMicros + getDelayMicros(sequence) - 2 * Hop.ACCESS_MICROS;
    return new Seal(
        throughMicros,
        IntStream.range(0, last ? 0 : inFlightCount)
            .mapToObj(
                index ->
                    new Seal.InFlightAccess(
                        Hashing.combineHashes(throughMicros, index),
                        throughMicros - Hop.ACCESS_MICROS))
            .toList(),
        last);
  }

  /** Each {@code copyIndex} gives other traces and keys at the same times. */
  public BatchSections createSections(long sequence, long startMicros, int copyIndex) {
    Template template = getTemplate(sequence);
    BatchSections sections = template.sections;
    long cycleStartMicros =
        startMicros + sequence / Traffic.BATCHES_PER_CYCLE * Traffic.CYCLE_MICROS;
    long cycle = cycleStartMicros / Traffic.CYCLE_MICROS + ((long) copyIndex << 40);
    long[] traceIds = new long[sections.traceIds().length];
    Arrays.setAll(traceIds, index -> sections.traceIds()[index] + cycle);
    long[] keyHashes = new long[sections.keyHashes().length];
    for (int index = 0; index < keyHashes.length; index++) {
      long bits = Hashing.combineHashes(cycle, sections.keyHashes()[index]);
      keyHashes[index] =
          template.sharedKeyIndexes.get(index)
              ? Hashing.combineHashes(storeHash, ZipfKeys.getRank(bits))
              : bits;
    }
    return new BatchSections(
        cycleStartMicros + sections.baseMicros(),
        traceIds,
        sections.messageIds(),
        keyHashes,
        extraSites.isEmpty()
            ? sections.sites()
            : Stream.concat(sections.sites().stream(), extraSites.stream()).toList(),
        sections.accesses(),
        sections.payloadLength(),
        sections.payload());
  }

  private BatchHeader createHeader(Stamp stamp) {
    long sequence = stamp.id().sequence();
    long precedingCount = 0;
    for (int index = 0; index < Traffic.BATCHES_PER_CYCLE; index++) {
      precedingCount +=
          (sequence + Traffic.BATCHES_PER_CYCLE - 1 - index)
              / Traffic.BATCHES_PER_CYCLE
              * getEventCount(index);
    }
    long emittedCount = precedingCount + getEventCount(sequence);
    long createdMicros = stamp.startMicros() + getDelayMicros(sequence);
    return new BatchHeader(
        stamp.id(),
        getEventCount(sequence),
        precedingCount,
        createdMicros,
        createSeal(sequence, stamp.startMicros(), stamp.last()),
        List.of(),
        new EmitterLedger(
            emittedCount,
            stamp.acknowledgedEventCount(),
            emittedCount - stamp.acknowledgedEventCount(),
            0,
            0,
            0),
        List.of());
  }

  private Template getTemplate(long sequence) {
    return templates.get((int) (sequence % Traffic.BATCHES_PER_CYCLE));
  }
}
