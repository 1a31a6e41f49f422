package io.raceproof.benchmarks.overload;

import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.benchmarks.traffic.DeepCheckoutSource;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.batch.Seal;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One service's deep checkouts. Each further copy is a fleet of its own, which starts when the load
 * rises. Not thread-safe.
 */
final class DeepSessionTraffic implements SessionTraffic {
  private record CopyId(int copyIndex, long firstInterval) {}

  private record Copy(BatchSource source, long firstInterval) {}

  private final Function<CopyId, BatchSource> sources;
  private final List<Copy> copies = new ArrayList<>();
  private final ByteWriter scratch = new ByteWriter(16);

  private DeepSessionTraffic(Function<CopyId, BatchSource> sources) {
    this.sources = sources;
    copies.add(new Copy(sources.apply(new CopyId(0, 0)), 0));
  }

  static List<SessionTraffic> createFleet(long seed, int emitterCount, long emitterRate) {
    Map<CopyId, List<BatchSource>> fleets = new ConcurrentHashMap<>();
    Function<CopyId, List<BatchSource>> createSources =
        id ->
            DeepCheckoutSource.createSources(
                Hashing.combineHashes(seed + id.copyIndex, id.firstInterval),
                emitterCount,
                emitterRate);
    return IntStream.range(0, emitterCount)
        .<SessionTraffic>mapToObj(
            index ->
                new DeepSessionTraffic(id -> fleets.computeIfAbsent(id, createSources).get(index)))
        .toList();
  }

  @Override
  public BatchSource getSource() {
    return copies.get(0).source;
  }

  @Override
  public Interval createInterval(BatchSource.Stamp stamp, int copyCount) {
    long index = stamp.id().sequence();
    while (copies.size() < copyCount) {
      copies.add(new Copy(sources.apply(new CopyId(copies.size(), index)), index));
    }
    copies.subList(copyCount, copies.size()).clear();
    List<Batch> batches = copies.stream().map(copy -> createBatch(copy, stamp)).toList();
    List<Seal> seals = batches.stream().map(batch -> batch.header().seal()).toList();
    return new Interval(
        batches.stream()
            .map(batch -> new Part(batch.header().eventCount(), batch::sections))
            .toList(),
        new Seal(
            seals.stream().mapToLong(Seal::throughMicros).min().orElseThrow(),
            seals.stream().flatMap(seal -> seal.inFlight().stream()).toList(),
            stamp.last()));
  }

  private Batch createBatch(Copy copy, BatchSource.Stamp stamp) {
    long sequence = stamp.id().sequence() - copy.firstInterval;
    Batch batch =
        Batch.decode(
            copy.source.createBatch(
                new BatchSource.Stamp(
                    new BatchId(stamp.id().emitterId(), sequence),
                    stamp.startMicros() + copy.firstInterval * Traffic.BATCH_MICROS,
                    0,
                    stamp.last()),
                scratch));
    copy.source.releaseBatch(sequence);
    return batch;
  }
}
