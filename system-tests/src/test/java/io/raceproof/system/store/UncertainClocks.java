package io.raceproof.system.store;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.replay.worker.Sandbox;
import io.raceproof.replay.worker.SandboxOptions;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replays a candidate as if each trace came from a host with an uncertain clock.
 *
 * @param lead how much earlier each trace has started than its first event
 */
record UncertainClocks(Duration uncertainty, Duration lead) {
  Verdict proveCandidate(Candidate recorded, Anomaly anomaly, Path configuration)
      throws IOException {
    return proveUnchanged(createUncertainCandidate(recorded, anomaly), configuration);
  }

  static Verdict proveUnchanged(Candidate candidate, Path configuration) throws IOException {
    Path root = Path.of(System.getProperty("raceproof.root"));
    Path agentJar = root.resolve("agent/target/raceproof-agent.jar");
    String classPath = System.getProperty("java.class.path");
    // The sandbox inherits the class path, and the tests' protobuf is not the product's.
    try (Stream<Path> libraries = Files.list(root.resolve("server/target/lib"))) {
      System.setProperty(
          "java.class.path",
          libraries.map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    }
    try (Sandbox sandbox =
        new Sandbox(SandboxOptions.createDefault(agentJar).withUnisolatedFallback(entry -> true))) {
      return sandbox.proveCandidate(
          candidate,
          new ConfigurationSource(
                  configuration, new LocalCatalog(configuration.resolveSibling("catalog")))
              .getConfiguration());
    } finally {
      System.setProperty("java.class.path", classPath);
    }
  }

  private Candidate createUncertainCandidate(Candidate recorded, Anomaly anomaly) {
    Witness witness = recorded.witness();
    return new Candidate(
        new Witness(
            witness.signature(),
            witness.classId(),
            anomaly,
            witness.keyHash(),
            witness.first(),
            witness.second(),
            witness.relatedTraceIds(),
            witness.startMicros(),
            witness.endMicros()),
        recorded.traces().stream().map(this::moveToUncertainHost).toList(),
        List.of());
  }

  private Trace moveToUncertainHost(Trace trace) {
    return new Trace(
        trace.traceId(),
        trace.events().stream()
            .map(
                event ->
                    new Event(
                        event.kind(),
                        new Origin(
                            trace.traceId() + event.origin().emitterId(),
                            event.origin().service(),
                            event.origin().instanceId() + "-" + Long.toHexString(trace.traceId()),
                            event.origin().buildDigest()),
                        event.site(),
                        addLead(event.position()),
                        new TaskState(
                            event.task().rootEndpointId(),
                            event.task().detached(),
                            event.task().lockDigest(),
                            Math.toIntExact(TimeUnit.MICROSECONDS.convert(uncertainty))),
                        event.operation(),
                        event.accesses(),
                        event.messages()))
            .toList());
  }

  private Position addLead(Position position) {
    return new Position(
        position.traceId(),
        position.label(),
        position.traceStartMicros() - TimeUnit.MICROSECONDS.convert(lead),
        position.startMicros(),
        position.endMicros());
  }
}
