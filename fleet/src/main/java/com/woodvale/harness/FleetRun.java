package com.woodvale.harness;

import com.woodvale.load.FlowAudit;
import com.woodvale.load.HostAudit;
import com.woodvale.load.LoadGenerator;
import com.woodvale.plan.FleetSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One command's use of a data directory. A shutdown hook stops everything that the command started,
 * so a normal exit, an error and Ctrl-C share one path.
 */
public final class FleetRun {
  private final DataDirectory directory;
  private final Deployment deployment;
  private volatile @Nullable RaceproofCli clusterOwner;
  private volatile boolean keepsRunning;
  private volatile boolean deletesData;

  private FleetRun(DataDirectory directory) {
    this.directory = directory;
    this.deployment = new Deployment(directory);
  }

  /**
   * Without {@code dataDirectory}, the run uses a temporary one, which it deletes unless {@link
   * #keepData} is called.
   */
  public static FleetRun open(@Nullable Path dataDirectory) throws IOException {
    FleetRun run =
        new FleetRun(
            new DataDirectory(
                dataDirectory != null ? dataDirectory : Files.createTempDirectory("fleet-")));
    if (Files.exists(run.directory.getProcessFile())) {
      throw new IllegalArgumentException(
          "a fleet was left running in "
              + dataDirectory
              + "; run bin/fleet stop --data-dir "
              + dataDirectory);
    }
    run.deletesData = dataDirectory == null;
    Runtime.getRuntime().addShutdownHook(new Thread(run::releaseResources, "fleet-shutdown"));
    return run;
  }

  public DataDirectory directory() {
    return directory;
  }

  public RaceproofCli.Cluster startCluster(RaceproofCli raceproof, Build build, int basePort) {
    Progress.log("starting the cluster");
    clusterOwner = raceproof;
    return raceproof.startCluster(
        directory.getCatalogFile(build), directory.getClusterDirectory(), basePort);
  }

  public void startFleet(LoadGenerator.Share share, List<String> jvmOptions) throws IOException {
    FleetSpec.Size size = share.topology().spec().size();
    Progress.log(
        "starting " + size.serviceCount() + " services in " + size.instanceCount() + " JVMs");
    deployment.startProcesses(
        share.topology(),
        share.hostIndex(),
        share.fixedBuild() ? Build.FIXED : Build.BUGGY,
        jvmOptions);
  }

  /** Sends the traffic and writes the audit to {@code directory}. */
  public static HostAudit sendTraffic(DataDirectory directory, LoadGenerator.Share share) {
    Deployment.warmUpServices(share.topology(), share.hostIndex());
    Progress.log("sending traffic for " + share.profile().duration().toSeconds() + " s");
    HostAudit audit = LoadGenerator.generateLoad(share, directory::appendCheckoutSample);
    directory.writeAudit(share.getAuditName(), audit);
    FlowAudit.Counts counts = FlowAudit.sumCounts(audit.flows());
    Progress.log(
        counts.completed()
            + " trials completed, "
            + counts.failed()
            + " failed, "
            + counts.shed()
            + " shed; the audit found "
            + counts.harms()
            + " harms");
    return audit;
  }

  public void keepData() {
    deletesData = false;
  }

  public void keepRunning() {
    keepsRunning = true;
  }

  private void releaseResources() {
    if (keepsRunning) {
      Progress.log("left running; stop with bin/fleet stop --data-dir " + directory.root());
      return;
    }
    try {
      deployment.stopProcesses();
      RaceproofCli raceproof = clusterOwner;
      if (raceproof != null) {
        raceproof.stopCluster(directory.getClusterDirectory());
      }
      if (deletesData) {
        directory.deleteRecursively();
      } else {
        Progress.log("data and logs are in " + directory.root());
      }
    } catch (IOException e) {
      Progress.log("cleanup of " + directory.root() + " failed: " + e);
    }
  }
}
