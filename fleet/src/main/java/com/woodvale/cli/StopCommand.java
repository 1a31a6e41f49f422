package com.woodvale.cli;

import com.woodvale.harness.Deployment;
import com.woodvale.harness.RaceproofCli;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "stop",
    description =
        "Stop the processes that were left running, and the cluster in DIR/cluster if there is one.")
final class StopCommand implements Callable<Integer> {
  @Mixin DirectoryOption data = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    new Deployment(data.getDirectory()).stopProcesses();
    new RaceproofCli().stopCluster(data.getDirectory().getClusterDirectory());
    return 0;
  }
}
