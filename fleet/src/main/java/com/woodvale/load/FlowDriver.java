package com.woodvale.load;

import com.woodvale.plan.Flow;
import com.woodvale.platform.Shop;
import com.woodvale.scenario.CheckoutClient;
import com.woodvale.scenario.Harm;
import com.woodvale.scenario.LoadHost;
import com.woodvale.scenario.LoadProfile;
import com.woodvale.scenario.Scenario;
import com.woodvale.scenario.Trial;
import com.woodvale.store.Redis;
import com.woodvale.util.OpenLoop;
import com.woodvale.util.Threads;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Runs one flow's trials. One thread paces arrivals; trials run on the executor. */
final class FlowDriver {
  private static final int MAX_TRIALS_IN_FLIGHT = 512;
  private static final int MAX_RECORDED_HARMS = 20;
  private static final int MAX_HOT_ROW_TRIALS = 8;
  private static final Duration MAX_EXTENSION = Duration.ofSeconds(60);

  private final Flow flow;
  private final Scenario scenario;
  private final LoadGenerator.Share share;
  private final Trial.Context context;
  private final AtomicLong completedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicLong harmCount = new AtomicLong();
  private final Queue<Harm> harms = new ConcurrentLinkedQueue<>();
  private final AtomicLong shedCount = new AtomicLong();
  private final LatencyHistogram latencies = new LatencyHistogram();
  private volatile @Nullable String firstFailure;

  /** {@code checkout} is null in a fleet without a depth. */
  FlowDriver(
      Flow flow,
      @Nullable Shop checkout,
      LoadGenerator.Share share,
      Redis redis,
      Executor executor) {
    this.flow = flow;
    this.scenario = flow.variant().scenario();
    this.share = share;
    this.context =
        new Trial.Context(
            flow.createShop(redis),
            checkout == null || flow.route() == null
                ? null
                : new CheckoutClient(checkout, flow.route(), flow.variant().hasOptionalItems()),
            new LoadHost(share.hostIndex(), share.topology().hosts().size()),
            share.profile(),
            executor,
            this::recordHarm);
  }

  /** Returns when the last trial has been audited. */
  FlowAudit runTrials() {
    SplittableRandom random =
        new SplittableRandom(
            share.topology().spec().seed()
                ^ ((long) flow.namespace().hashCode() << 20)
                ^ ((long) share.hostIndex() << 52));
    // Ids start from the clock, so that another run on a live fleet gets fresh entities.
    long firstId = System.currentTimeMillis() % 1_000_000_000 * 1000;
    if (scenario.pacing() == Scenario.Pacing.HOT_ROW) {
      runHotRowTrials(firstId, random);
    } else {
      paceTrials(firstId, random);
    }
    return new FlowAudit(
        flow.namespace(),
        getCounts(),
        harms.stream().sorted(Comparator.comparingLong(Harm::epochMillis)).toList(),
        firstFailure);
  }

  LoadGenerator.Sample takeSample() {
    return new LoadGenerator.Sample(getCounts(), latencies.takeCounts());
  }

  private FlowAudit.Counts getCounts() {
    return new FlowAudit.Counts(
        completedCount.get(), failedCount.get(), shedCount.get(), harmCount.get());
  }

  /** A trial races once, and on busy CPUs its requests may not overlap. Each has its own row. */
  private void runHotRowTrials(long firstId, SplittableRandom random) {
    long index = 0;
    do {
      runTrial(new Trial(context, firstId + index * Trial.ID_STRIDE, true, random));
    } while (isHarmOutstanding() && failedCount.get() == 0 && ++index < MAX_HOT_ROW_TRIALS);
  }

  private void paceTrials(long firstId, SplittableRandom random) {
    LoadProfile profile = share.profile();
    int hostCount = share.topology().hosts().size();
    boolean isExclusive = scenario.pacing() == Scenario.Pacing.EXCLUSIVE;
    double rate =
        flow.isBackground() ? profile.checkouts().rate() / hostCount : profile.trialRate();
    int permitCount =
        flow.isBackground()
            ? profile.checkouts().maxInFlightCount()
            : isExclusive ? 1 : MAX_TRIALS_IN_FLIGHT;
    Semaphore permits = new Semaphore(permitCount);
    Duration extension =
        Collections.min(List.of(MAX_EXTENSION, profile.drainTimeout().dividedBy(2)));
    long startNanos = System.nanoTime();
    // A random phase keeps the flows' arrivals from coinciding.
    Threads.sleepMillis((long) (random.nextDouble() * Math.min(2000, 1000 / rate)));
    OpenLoop.generateArrivals(
        rate,
        flow.isBackground() ? profile.checkouts().ramp() : Duration.ZERO,
        index ->
            System.nanoTime() - startNanos
                < profile
                    .duration()
                    .plus(isHarmOutstanding() ? extension : Duration.ZERO)
                    .toNanos(),
        index -> {
          if (!permits.tryAcquire()) {
            shedCount.addAndGet(isExclusive ? 0 : 1);
            return;
          }
          boolean isContended =
              System.nanoTime() - startNanos >= profile.racesFrom().toNanos()
                  && (index % flow.rarity() == 0 || isHarmOutstanding());
          long id =
              ((firstId / hostCount + index) * hostCount + share.hostIndex()) * Trial.ID_STRIDE;
          Trial trial = new Trial(context, id, isContended, random.split());
          context
              .executor()
              .execute(
                  () -> {
                    try {
                      runTrial(trial);
                    } finally {
                      permits.release();
                    }
                  });
        });
    long deadlineNanos = startNanos + profile.duration().plus(profile.drainTimeout()).toNanos();
    try {
      if (!permits.tryAcquire(
          permitCount, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        recordFailures(
            permitCount - permits.availablePermits(), "no result within --drain-seconds");
      }
    } catch (InterruptedException e) {
      throw Threads.wrapInterrupt(e);
    }
  }

  private void recordFailures(int count, String description) {
    if (failedCount.getAndAdd(count) == 0) {
      firstFailure = description;
    }
  }

  /** Until a race has done harm once, all its trials are contended and its run is extended. */
  private boolean isHarmOutstanding() {
    return flow.variant().expectation().adjustForBuild(share.fixedBuild()).isRace()
        && harmCount.get() == 0;
  }

  private void runTrial(Trial trial) {
    try {
      long startNanos = System.nanoTime();
      trial.runWorkload(flow.variant());
      latencies.addLatency(Duration.ofNanos(System.nanoTime() - startNanos));
      completedCount.incrementAndGet();
    } catch (RuntimeException e) {
      recordFailures(1, e.toString());
    }
  }

  private void recordHarm(Harm harm) {
    if (harmCount.incrementAndGet() <= MAX_RECORDED_HARMS) {
      harms.add(harm);
    }
  }
}
