package io.raceproof.benchmarks.traffic;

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

  BatchCycle(Origin origin, long phaseMicros, long sharedPatternId, List<Batch> batches) {
    this.origin = origin;
    this.phaseMicros = phaseMicros;
    this.storeHash = Hashing.hashText(origin.service());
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
    return new Seal(
        startMicros + getDelayMicros(sequence) - 2 * Hop.ACCESS_MICROS, List.of(), last);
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
        sections.sites(),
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
