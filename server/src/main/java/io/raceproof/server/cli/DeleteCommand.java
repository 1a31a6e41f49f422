package io.raceproof.server.cli;

import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description =
        "Deletes a finding with its recorded traces and proofs. A race that recurs is reported again.")
final class DeleteCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The finding's id.")
  String id = "";

  @Mixin ApiOptions api = new ApiOptions();

  @Override
  public Integer call() throws IOException {
    api.sendRequest(
        "DELETE",
        "findings/" + ApiOptions.encodeSegment(id) + "?request_id=" + UUID.randomUUID(),
        null);
    Terminal.printProgress("deleted " + id);
    return Main.EXIT_OK;
  }
}
