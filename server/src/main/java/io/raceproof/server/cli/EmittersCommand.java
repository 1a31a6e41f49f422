package io.raceproof.server.cli;

import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.config.TextFiles;
import io.raceproof.server.kubernetes.EndedEmitterFinder;
import io.raceproof.server.kubernetes.KubernetesClient;
import io.raceproof.server.report.StatusReport;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(3);

  /** A node of a lost zone must not hold up the request to the next one. */
  private static final Duration WATCH_TIMEOUT = Duration.ofSeconds(10);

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
        api.sendRequest(
            "POST",
            "emitters/retire" + api.fetchRevisionQuery(),
            new ApiRequests.RetireEmitter(id)),
        json);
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

  @Command(
      name = "watch",
      description =
          "Runs until it is stopped, and retires the silent emitters whose containers, pods or nodes Kubernetes has given up.")
  void watchEmitters(
      @Option(
              names = "--kubernetes",
              required = true,
              paramLabel = "URL",
              description = "The API server, or the http URL of `kubectl proxy`.")
          URI url,
      @Option(
              names = "--service-account",
              paramLabel = "DIR",
              description = "Holds the files token and ca.crt for an https URL.")
          @Nullable Path accountDirectory,
      @Mixin ApiOptions api)
      throws IOException {
    var finder = new EndedEmitterFinder(new KubernetesClient(url, accountDirectory));
    String lastFailure = "";
    while (true) {
      try {
        retireEnded(finder, api);
        lastFailure = "";
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException | NoSuchElementException e) {
        String failure = String.valueOf(e.getMessage());
        if (!failure.equals(lastFailure)) {
          Terminal.printProgress(failure + "; retrying");
        }
        lastFailure = failure;
      }
      Polling.sleepMillis(WATCH_INTERVAL.toMillis());
    }
  }

  private static void retireEnded(EndedEmitterFinder finder, ApiOptions api) throws IOException {
    byte[] roster = api.sendRequest("GET", "emitters", null, WATCH_TIMEOUT);
    Map<String, String> evidenceById =
        finder.findEnded(List.of(Json.decodeValue(roster, EmitterStatus[].class)), Instant.now());
    if (!evidenceById.isEmpty()) {
      var request = new ApiRequests.EndedEmitters(evidenceById.keySet());
      byte[] retired = api.sendRequest("POST", "emitters/ended", request, WATCH_TIMEOUT);
      for (String id : Json.decodeValue(retired, String[].class)) {
        Terminal.printText("Retired " + id + ": " + evidenceById.get(id));
      }
    }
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
