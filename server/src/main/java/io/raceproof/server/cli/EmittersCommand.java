package io.raceproof.server.cli;

import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.config.TextFiles;
import io.raceproof.server.report.StatusReport;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "emitters", description = "Lists or retires the processes that windows wait for.")
final class EmittersCommand {
  /**
   * Within this time, a running emitter's next seal reaches the controller and prevents its
   * retirement.
   */
  private static final Duration SEAL_DELAY = Duration.ofSeconds(8);

  private static final Duration FAILOVER_TIMEOUT = Duration.ofMinutes(1);

  @Command(
      name = "list",
      description = "Lists the emitters, including those retired in the last 10 minutes.")
  void listEmitters(@Mixin ApiOptions api, @Mixin JsonOption json) throws IOException {
    byte[] response = api.fetchResource("emitters");
    if (json.enabled) {
      Terminal.printBytes(response);
    } else {
      Terminal.printTable(
          StatusReport.describeEmitters(
              List.of(Json.decodeValue(response, EmitterStatus[].class))));
    }
  }

  @Command(name = "retire", description = "Declares that an emitter's process has ended.")
  void retireEmitter(
      @Parameters(paramLabel = "ID", description = "An emitter id or an instance id.") String id,
      @Mixin ApiOptions api,
      @Mixin JsonOption json)
      throws IOException {
    printRetired(
        api.sendRequest("POST", "emitters/retire", new ApiRequests.RetireEmitter(id)), json);
  }

  @Command(
      name = "sync",
      description =
          "Retires the silent emitters whose instances are not in the orchestrator's list.")
  void syncEmitters(
      @Option(
              names = "--live",
              required = true,
              paramLabel = "FILE",
              description =
                  "The live instance ids, one per line or as a JSON array, as of the file's modification time.")
          Path file,
      @Mixin ApiOptions api,
      @Mixin JsonOption json)
      throws IOException {
    Instant now = Instant.now();
    Set<String> instanceIds = Set.copyOf(TextFiles.readEntries(file));
    Instant listedAt = Collections.min(List.of(now, Files.getLastModifiedTime(file).toInstant()));
    Polling.sleepMillis(
        Math.max(0, Duration.between(Instant.now(), listedAt.plus(SEAL_DELAY)).toMillis()));
    ApiRequests.SyncEmitters request = new ApiRequests.SyncEmitters(instanceIds, listedAt);
    printRetired(api.sendRequest("POST", "emitters/sync", request, FAILOVER_TIMEOUT), json);
  }

  private static void printRetired(byte[] response, JsonOption json) {
    if (json.enabled) {
      Terminal.printBytes(response);
    } else {
      String ids = String.join(", ", Json.decodeValue(response, String[].class));
      Terminal.printText(ids.isEmpty() ? "No emitter was retired." : "Retired " + ids);
    }
  }
}
