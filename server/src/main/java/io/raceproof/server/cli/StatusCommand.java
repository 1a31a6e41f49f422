package io.raceproof.server.cli;

import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.document.Document;
import io.raceproof.server.document.TextRenderer;
import io.raceproof.server.report.StatusReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Shows the event ledger, windows, nodes, emitters and replay queue.")
final class StatusCommand implements Callable<Integer> {
  @Mixin ApiOptions api = new ApiOptions();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    if (json.enabled) {
      Terminal.printBytes(api.fetchResource("status"));
    } else {
      ClusterStatus status = api.fetchStatus();
      String alerts =
          status.alerts().stream()
              .map(alert -> "ALERT: " + alert)
              .collect(Collectors.joining("\n"));
      Terminal.printText(
          TextRenderer.renderDocument(
              new Document(
                  alerts.isEmpty() ? "No alerts." : alerts, StatusReport.listBlocks(status))));
    }
    return Main.EXIT_OK;
  }
}
