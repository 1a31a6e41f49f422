package io.raceproof.server.cli;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.testbed.ServiceCheck;
import io.raceproof.server.local.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "doctor",
    description = {
      "Checks that each service starts in a sandbox, and lists what is unwatched or undeclared.",
      "Exits with 1 if a check fails."
    })
final class DoctorCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The configuration to check.")
  Path configurationFile = Path.of("");

  @Option(
      names = "--service",
      paramLabel = "NAME",
      description = "Start only this service. Repeatable.")
  List<String> selectedServices = new ArrayList<>();

  @Mixin ApiOptions api = new ApiOptions();
  @Mixin JsonOption json = new JsonOption();

  private final List<Check> checks = new ArrayList<>();
  private final Map<String, String> catalogDigests = new HashMap<>();

  private boolean recordingsAvailable = true;

  private enum Level {
    OK,
    WARNING,
    ERROR
  }

  private record Check(Level level, String subject, String detail) {}

  private record Result(boolean ok, List<Check> checks) {}

  @Override
  public Integer call() throws IOException {
    Configuration configuration =
        Installation.getCurrent().loadConfiguration(configurationFile).getConfiguration();
    Declarations declarations = configuration.declarations();
    addCheck(
        Level.OK,
        "configuration",
        "services: %d, dependencies: %d, invariants: %d"
            .formatted(
                configuration.services().size(),
                declarations.dependencies().size(),
                declarations.invariants().size()));
    for (Suppression suppression : configuration.suppressions()) {
      if (suppression.hasExpired(LocalDate.now(ZoneOffset.UTC))) {
        addCheck(
            Level.WARNING,
            "suppression " + suppression.keys().pattern(),
            "expired after " + suppression.expires());
      }
    }
    checkSandbox(configuration);
    try {
      checkCluster(configuration, api.fetchStatus());
    } catch (IOException e) {
      addCheck(Level.WARNING, "cluster", "live traffic was not checked: " + e.getMessage());
    }
    boolean ok = checks.stream().noneMatch(check -> check.level() == Level.ERROR);
    if (json.enabled) {
      Terminal.printJson(new Result(ok, checks));
    } else {
      checks.forEach(
          check ->
              Terminal.printText(
                  "%-8s%s: %s".formatted(check.level(), check.subject(), check.detail())));
    }
    return ok ? Main.EXIT_OK : Main.EXIT_PROBLEM_FOUND;
  }

  private void checkSandbox(Configuration configuration) throws IOException {
    Isolation isolation = Isolation.detectAvailable();
    if (isolation == Isolation.NONE) {
      addCheck(
          Level.ERROR,
          "isolation",
          "kernel namespaces are unavailable, so no service can be replayed here: "
              + Isolation.listDetectionErrors());
      return;
    }
    addCheck(Level.OK, "isolation", Json.formatEnum(isolation));
    for (String service :
        selectedServices.isEmpty() ? configuration.services().keySet() : selectedServices) {
      Terminal.printProgress("starting " + service + " in a sandbox");
      try (TemporarySandbox sandbox =
          new TemporarySandbox(new TuningOptions(), api.credentialsOption.directory)) {
        ServiceCheck check =
            sandbox
                .getSandbox()
                .checkService(service, configuration, keys -> fetchStartupCalls(keys.get(0)));
        addCheck(
            check.ready() ? Level.OK : Level.ERROR,
            "service " + service,
            check.ready()
                ? "build %s starts in %d ms and listens on %s"
                    .formatted(check.buildDigest(), check.startupTime().toMillis(), check.ports())
                : check.detail());
        if (check.ready()) {
          catalogDigests.put(service, check.buildDigest());
          if (!check.unansweredCalls().isEmpty()) {
            addCheck(
                recordingsAvailable ? Level.ERROR : Level.WARNING,
                "service " + service,
                "started without a reply to "
                    + String.join(", ", check.unansweredCalls())
                    + "; "
                    + (recordingsAvailable
                        ? ServiceCheck.UNANSWERED_REMEDY
                        : "pass --api and admin credentials to use the recorded replies"));
          }
        }
      }
    }
  }

  private List<Trace> fetchStartupCalls(Resource resource) {
    try {
      return List.of(
          Json.decodeValue(
              api.fetchResource(
                  "services/"
                      + ApiOptions.encodeSegment(StartupCalls.getService(resource))
                      + "/startup-calls"),
              Trace[].class));
    } catch (IOException | IllegalArgumentException | NoSuchElementException unavailable) {
      recordingsAvailable = false;
      return List.of();
    }
  }

  private void checkCluster(Configuration configuration, ClusterStatus status) throws IOException {
    status.alerts().forEach(alert -> addCheck(Level.WARNING, "cluster", alert));
    Map<String, Set<String>> liveDigests =
        status.emitters().stream()
            .filter(emitter -> emitter.state() != EmitterStatus.State.RETIRED)
            .collect(
                Collectors.groupingBy(
                    EmitterStatus::service,
                    TreeMap::new,
                    Collectors.mapping(
                        emitter -> BuildId.parse(emitter.buildDigest()).classDigest(),
                        Collectors.toSet())));
    liveDigests.forEach(
        (service, digests) -> {
          String catalogDigest = catalogDigests.get(service);
          if (!configuration.services().containsKey(service)) {
            addCheck(
                Level.ERROR,
                "service " + service,
                "sends events but has no catalog entry, so its races cannot be proven");
          } else if (catalogDigest != null && !digests.contains(catalogDigest)) {
            addCheck(
                Level.ERROR,
                "service " + service,
                "runs build " + digests + ", but the catalog starts build " + catalogDigest);
          }
        });
    configuration.services().keySet().stream()
        .filter(service -> !liveDigests.containsKey(service))
        .forEach(
            service ->
                addCheck(
                    Level.WARNING,
                    "service " + service,
                    "is unwatched: no running instance has the agent attached"));
    for (ServiceCoverage service : status.services()) {
      for (ServiceCoverage.Problem problem : service.problems()) {
        for (String subject : problem.subjects()) {
          addCheck(
              Level.WARNING,
              "service " + service.service(),
              "is not fully watched: %s: %s".formatted(subject, problem.cause().getDescription()));
        }
      }
    }
    for (ClusterStatus.Unwatched unwatched : status.unwatched()) {
      addCheck(
          Level.WARNING,
          "service " + unwatched.service(),
          "unwatched %s operation, %d times: %s"
              .formatted(unwatched.library(), unwatched.count(), unwatched.description()));
    }
    for (Finding finding :
        Json.decodeValue(api.fetchResource("findings?state=inconclusive"), Finding[].class)) {
      addCheck(
          Level.WARNING, "candidate " + finding.id(), finding.summary() + ": " + finding.reason());
    }
  }

  private void addCheck(Level level, String subject, String detail) {
    checks.add(new Check(level, subject, detail));
  }
}
