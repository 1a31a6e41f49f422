package io.raceproof.server.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description =
        "Shows which services are watched, then the event counts, replay queue and nodes.")
final class StatusCommand implements Callable<Integer> {
  @Mixin ApiOptions api = new ApiOptions();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    Terminal.printBytes(api.fetchResource("status?format=" + json.getFormat()));
    return Main.EXIT_OK;
  }
}
