package io.raceproof.benchmarks.hotkey;

import com.sun.management.OperatingSystemMXBean;
import io.raceproof.analysis.shard.ResourceShard;
import io.raceproof.analysis.shard.ShardLimits;
import io.raceproof.benchmarks.BenchOptions;
import io.raceproof.protocol.batch.AccessView;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures one {@link ResourceShard} over the second half of a run, when by default its horizon is
 * full. CPU time includes garbage collection and compilation, but not the generator.
 */
@Command(
    name = "hot-key",
    description = "Measures pruning at 50,000 accesses/s, with planted harms that each occur once.")
public final class HotKeyCommand implements Callable<Integer> {
  private static final long HORIZON_MICROS = 60_000_000;
  private static final long BATCH_MICROS = 250_000;

  @Mixin private BenchOptions options = new BenchOptions();

  @Option(names = "--seconds", description = "Simulated duration (default: ${DEFAULT-VALUE}).")
  private int seconds = 120;

  @Option(
      names = "--endpoints",
      description = "Pairs of a read site and a write site (default: ${DEFAULT-VALUE}).")
  private int endpointCount = 4;

  @Option(names = "--keys", description = "hot, zipf or unique (default: hot).")
  private StockWorkload.KeyDistribution distribution = StockWorkload.KeyDistribution.HOT;

  private record Result(
      long accesses,
      long accessesPerCpuSecond,
      long heapBytesPerRetainedAccess,
      int witnesses,
      long classes,
      int planted,
      long missed,
      long incompleteWitnesses) {}

  @Override
  public Integer call() {
    BenchOptions.requirePositive("--seconds", seconds);
    BenchOptions.requirePositive("--endpoints", endpointCount);
    long durationMicros = seconds * 1_000_000L;
    StockWorkload workload =
        new StockWorkload(options.getSeed(), distribution, endpointCount, durationMicros);
    List<Witness> witnesses = new ArrayList<>();
    @SuppressWarnings("UnusedVariable") // Clearing it frees the shard.
    ResourceShard shard =
        new ResourceShard(
            new ShardLimits(HORIZON_MICROS, HORIZON_MICROS, /* latenessMicros= */ 0, 1L << 30),
            (witness, count) -> witnesses.add(witness));
    OperatingSystemMXBean system =
        (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long excludedNanos = 0;
    long warmUpAccessCount = 0;
    long accessCount = 0;
    for (long micros = 0;
        micros <= durationMicros + 3 * ResourceShard.LOOKAHEAD_MICROS;
        micros += BATCH_MICROS) {
      if (micros == durationMicros / 2) {
        excludedNanos = system.getProcessCpuTime();
        warmUpAccessCount = accessCount;
      }
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      List<AccessView> accesses =
          workload.generateAccesses(StockWorkload.START_MICROS + micros).stream()
              .map(AccessView::of)
              .toList();
      excludedNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      accessCount += accesses.size();
      accesses.forEach(shard::addAccess);
      shard.advanceTo(StockWorkload.START_MICROS + micros);
    }
    double cpuSeconds = (system.getProcessCpuTime() - excludedNanos) / 1e9;
    long heapBytes = measureLiveBytes();
    boolean evicted = shard.getEvictedThroughMicros() != 0;
    shard = null;
    heapBytes -= measureLiveBytes();
    long retainedCount =
        Math.min(
            accessCount,
            (HORIZON_MICROS + ResourceShard.LOOKAHEAD_MICROS)
                * StockWorkload.ACCESSES_PER_SECOND
                / 1_000_000);
    Result result =
        new Result(
            accessCount,
            Math.round((accessCount - warmUpAccessCount) / cpuSeconds),
            heapBytes / retainedCount,
            witnesses.size(),
            witnesses.stream()
                .map(witness -> List.of(witness.signature(), witness.classId(), witness.anomaly()))
                .distinct()
                .count(),
            workload.getWriteBackTraceIds().size() + 1,
            countMissed(workload, witnesses),
            witnesses.stream().filter(witness -> !witness.missingEvidence().isEmpty()).count());
    options.printResult(result);
    return result.missed == 0 && result.incompleteWitnesses == 0 && !evicted ? 0 : 1;
  }

  /** The serial collector leaves dead objects in place in three of four full collections. */
  private static long measureLiveBytes() {
    long bytes = Long.MAX_VALUE;
    for (int count = 0; count < 4; count++) {
      ManagementFactory.getMemoryMXBean().gc();
      bytes = Math.min(bytes, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
    }
    return bytes;
  }

  /**
   * The double sale counts only as the first witness of its class, which no refutation can have
   * delayed.
   */
  private static long countMissed(StockWorkload workload, List<Witness> witnesses) {
    Set<Long> missedTraceIds = new HashSet<>(workload.getWriteBackTraceIds());
    missedTraceIds.add(workload.getLastUnitTraceId());
    Set<Long> classIds = new HashSet<>();
    for (Witness witness : witnesses) {
      boolean newClass = classIds.add(witness.classId());
      if (witness.anomaly() == Anomaly.OVERWRITTEN_READ
          || (newClass && witness.anomaly() == Anomaly.SHARED_CHECK)) {
        missedTraceIds.remove(witness.second().traceId());
      }
    }
    return missedTraceIds.size();
  }
}
