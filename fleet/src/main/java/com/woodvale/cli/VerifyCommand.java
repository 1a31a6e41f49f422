package com.woodvale.cli;

import com.woodvale.harness.FleetRun;
import com.woodvale.harness.Progress;
import com.woodvale.harness.RaceproofCli;
import com.woodvale.load.LoadGenerator;
import com.woodvale.plan.FleetSpec;
import com.woodvale.plan.HostList;
import com.woodvale.plan.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description =
        "Start a cluster, run the fleet under the agent, and score the findings against the audit.")
final class VerifyCommand implements Callable<Integer> {
  @Mixin PlanOptions plan = new PlanOptions();
  @Mixin LoadOptions load = new LoadOptions();
  @Mixin LocalRunOptions local = new LocalRunOptions();
  @Mixin ScoreOptions score = new ScoreOptions();

  @Option(
      names = "--kill-collector",
      description =
          "Kill one collector with SIGKILL after a third of the traffic. The seed selects it.")
  boolean killsCollector;

  @Option(
      names = "--export-bundles",
      paramLabel = "DIR",
      description = "Export every report to DIR.")
  @Nullable Path bundleDirectory;

  @Override
  public Integer call() throws IOException {
    Topology topology = plan.buildTopology(HostList.LOOPBACK, RaceproofCli.CLUSTER_PORT_COUNT);
    LoadGenerator.Share share = load.buildShare(topology, 0);
    return local.executeRun(topology, run -> verifyFleet(run, share));
  }

  private int verifyFleet(FleetRun run, LoadGenerator.Share share) throws IOException {
    FleetSpec spec = share.topology().spec();
    RaceproofCli raceproof = new RaceproofCli();
    RaceproofCli.Cluster cluster =
        run.startCluster(
            raceproof, load.getBuild(), spec.basePort() + spec.size().countListeners());
    List<String> jvmOptions = new ArrayList<>(local.jvmOptions);
    jvmOptions.addAll(
        RaceproofCli.buildAgentOptions(raceproof.getAgentPath(), cluster.collectors()));
    run.startFleet(share, jvmOptions);
    CompletableFuture<String> api =
        killsCollector
            ? CompletableFuture.supplyAsync(
                () -> killCollector(cluster, spec.seed()),
                CompletableFuture.delayedExecutor(
                    share.profile().duration().toMillis() / 3, TimeUnit.MILLISECONDS))
            : CompletableFuture.completedFuture(cluster.api());
    FleetRun.sendTraffic(run.directory(), share);
    int status = score.printScore(raceproof, api.join(), run.directory());
    if (bundleDirectory != null) {
      raceproof.exportReports(api.join(), bundleDirectory);
    }
    return status;
  }

  /** Returns the API of a surviving node. */
  private static String killCollector(RaceproofCli.Cluster cluster, long seed) {
    List<RaceproofCli.Node> collectors =
        cluster.nodes().stream().filter(RaceproofCli.Node::isCollector).toList();
    long pid = collectors.get(Math.floorMod(seed, collectors.size())).pid();
    if (!ProcessHandle.of(pid).map(ProcessHandle::destroyForcibly).orElse(false)) {
      throw new IllegalStateException("cannot kill collector process " + pid);
    }
    Progress.log("killed collector process " + pid);
    return collectors.get(Math.floorMod(seed + 1, collectors.size())).api();
  }
}
