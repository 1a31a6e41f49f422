package io.raceproof.benchmarks.ingest;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.raceproof.analysis.window.Windows;
import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.benchmarks.traffic.Traffic;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * One open-loop run of generated emitters against a target, and the counters that they share.
 * Thread-safe.
 */
final class LoadRun {
  private static final Duration CONNECT_TIME = Duration.ofSeconds(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  /**
   * The figures of the interval after the warm-up.
   *
   * @param acknowledgementP99Millis from the time at which a batch was due
   */
  record Measurement(
      long eventsPerSecond,
      double serverCores,
      double generatorCores,
      long acknowledgementP99Millis) {
    /** Returns null if the servers run elsewhere. */
    @Nullable Long getEventsPerCpuSecond() {
      return serverCores == 0 ? null : Math.round(eventsPerSecond / serverCores);
    }
  }

  final BatchTarget target;
  final HybridClock clock = HybridClock.createSystemClock();
  final long startMicros =
      Windows.getStart(clock.readLocalMicros() + TimeUnit.MICROSECONDS.convert(CONNECT_TIME));
  final long durationMicros;
  final AtomicLong unacknowledgedBatchCount = new AtomicLong();
  final LongAdder acknowledgedEventCount = new LongAdder();
  final LongAdder refusedBatchCount = new LongAdder();
  final Recorder latencyMicros = new Recorder(2);
  final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final long warmUpMicros;
  private final int emittersPerThread;
  private final Map<EventLoop, ByteWriter> scratches = new ConcurrentHashMap<>();

  LoadRun(BatchTarget target, Duration warmUp, Duration measuredTime, int emittersPerThread) {
    this.emittersPerThread = emittersPerThread;
    this.target = target;
    this.warmUpMicros = TimeUnit.MICROSECONDS.convert(warmUp);
    this.durationMicros = TimeUnit.MICROSECONDS.convert(warmUp.plus(measuredTime));
  }

  ByteWriter getScratch(EventLoop loop) {
    return scratches.computeIfAbsent(loop, unused -> new ByteWriter(1 << 16));
  }

  /**
   * Sends the load, calling {@code onMeasuredSecond} at each measured second, and waits for the
   * acknowledgements.
   */
  Measurement sendLoad(
      List<? extends BatchSource> sources, List<ProcessHandle> servers, Runnable onMeasuredSecond)
      throws IOException {
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            1 + sources.size() / emittersPerThread, NioIoHandler.newFactory());
    try {
      for (int index = 0; index < sources.size(); index++) {
        new GeneratedEmitter(this, loops.next(), index, sources.get(index)).startSending();
      }
      Measurement measurement = measureInterval(servers, onMeasuredSecond);
      if (target.mustStoreEveryBatch()
          && !Polling.waitUntil(DRAIN_TIMEOUT, () -> unacknowledgedBatchCount.get() == 0)) {
        throw new IOException(
            unacknowledgedBatchCount
                + " batches were not acknowledged within "
                + DRAIN_TIMEOUT.toSeconds()
                + " s; the target sustained "
                + measurement.eventsPerSecond
                + " events/s");
      }
      return measurement;
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private Measurement measureInterval(List<ProcessHandle> servers, Runnable onMeasuredSecond)
      throws IOException {
    sleepUntil(warmUpMicros);
    List<ProcessHandle> generator = List.of(ProcessHandle.current());
    long fromMicros = clock.readLocalMicros();
    long serverMicros = measureCpuMicros(servers);
    long generatorMicros = measureCpuMicros(generator);
    long eventCount = acknowledgedEventCount.sum();
    latencyMicros.reset();
    for (long micros = warmUpMicros; micros < durationMicros; micros += Traffic.CYCLE_MICROS) {
      onMeasuredSecond.run();
      sleepUntil(micros + Traffic.CYCLE_MICROS);
    }
    double elapsedMicros = (double) (clock.readLocalMicros() - fromMicros);
    return new Measurement(
        Math.round((acknowledgedEventCount.sum() - eventCount) * 1e6 / elapsedMicros),
        (measureCpuMicros(servers) - serverMicros) / elapsedMicros,
        (measureCpuMicros(generator) - generatorMicros) / elapsedMicros,
        TimeUnit.MICROSECONDS.toMillis(
            latencyMicros.getIntervalHistogram().getValueAtPercentile(99)));
  }

  private void sleepUntil(long runMicros) throws IOException {
    Polling.sleepMillis(
        Math.max(
            0, TimeUnit.MICROSECONDS.toMillis(startMicros + runMicros - clock.readLocalMicros())));
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IOException("a generated emitter failed: " + cause.getMessage(), cause);
    }
  }

  private static long measureCpuMicros(List<ProcessHandle> processes) throws IOException {
    long micros = 0;
    for (ProcessHandle process : processes) {
      micros +=
          TimeUnit.MICROSECONDS.convert(
              process
                  .info()
                  .totalCpuDuration()
                  .orElseThrow(() -> new IOException("process " + process.pid() + " has exited")));
    }
    return micros;
  }
}
