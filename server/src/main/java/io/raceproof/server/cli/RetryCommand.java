package io.raceproof.server.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry",
    description = "Replays a finding's stored candidate, or a report's bundles, again.")
final class RetryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The finding's id.")
  String id = "";

  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException {
    api.sendRequest("POST", "findings/" + ApiOptions.encodeSegment(id) + "/retry", null);
    Terminal.printProgress("queued " + id + "; `raceproof show " + id + "` shows the new verdict");
    return Main.EXIT_OK;
  }
}
