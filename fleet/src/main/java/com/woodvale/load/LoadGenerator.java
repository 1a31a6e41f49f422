package com.woodvale.load;

import com.woodvale.plan.Flow;
import com.woodvale.plan.FlowGenerator;
import com.woodvale.plan.Topology;
import com.woodvale.platform.Shop;
import com.woodvale.scenario.LoadProfile;
import com.woodvale.scenario.Variants;
import com.woodvale.store.ClientLibrary;
import com.woodvale.store.Redis;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one host's share of the traffic: an equal part of the checkouts, and all trials of every
 * n-th flow.
 */
public final class LoadGenerator {
  private static final long PROGRESS_INTERVAL_SECONDS = 5;

  /**
   * One host's part in a run.
   *
   * @param wave 0 for the background checkouts, N for the N-th copy of each other flow, null for
   *     all flows
   */
  public record Share(
      Topology topology,
      int hostIndex,
      LoadProfile profile,
      boolean fixedBuild,
      @Nullable Integer wave) {
    boolean includes(Flow flow, int flowIndex) {
      return (wave == null || wave == (flow.isBackground() ? 0 : 1 + flow.copyIndex()))
          && (flow.isBackground() || flowIndex % topology.countTrialHosts() == hostIndex);
    }

    public String getAuditName() {
      return "audit-" + hostIndex + (wave == null ? "" : "-wave-" + wave);
    }
  }

  /**
   * The progress of the background checkouts.
   *
   * @param counts since the start of the load
   * @param countsByLatencyMillis the checkouts that completed since the previous sample
   */
  public record Sample(FlowAudit.Counts counts, SortedMap<Long, Long> countsByLatencyMillis) {}

  private LoadGenerator() {}

  /** Passes a sample to {@code progressListener} every 5 s. */
  public static HostAudit generateLoad(Share share, Consumer<Sample> progressListener) {
    List<Flow> flows = FlowGenerator.generateFlows(share.topology());
    Redis redis = new Redis(share.topology().redisShards(), ClientLibrary.JEDIS, false);
    Shop checkout =
        flows.stream()
            .filter(flow -> flow.variant().equals(Variants.DEEP_CHECKOUT))
            .map(flow -> flow.createShop(redis))
            .findFirst()
            .orElse(null);
    Redis trialRedis =
        new Redis(
            share.topology().selectTrialAddresses(share.topology().redisShards()),
            ClientLibrary.JEDIS,
            false);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      List<FlowDriver> drivers = new ArrayList<>();
      for (int flowIndex = 0; flowIndex < flows.size(); flowIndex++) {
        Flow flow = flows.get(flowIndex);
        if (share.includes(flow, flowIndex)) {
          FlowDriver driver =
              new FlowDriver(
                  flow, checkout, share, flow.isBackground() ? redis : trialRedis, executor);
          drivers.add(driver);
          if (flow.isBackground()) {
            var unused =
                timer.scheduleAtFixedRate(
                    () -> progressListener.accept(driver.takeSample()),
                    0,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
          }
        }
      }
      // Creating a driver can take seconds, and all flows must share one start time.
      List<CompletableFuture<FlowAudit>> audits =
          drivers.stream()
              .map(driver -> CompletableFuture.supplyAsync(driver::runTrials, executor))
              .toList();
      return new HostAudit(
          HostAudit.FORMAT_VERSION,
          share.fixedBuild(),
          audits.stream().map(CompletableFuture::join).toList());
    } finally {
      timer.shutdownNow();
      executor.shutdownNow();
    }
  }
}
