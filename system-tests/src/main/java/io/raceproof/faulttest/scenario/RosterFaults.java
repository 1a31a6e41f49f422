package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The faults that make the emitter roster wrong. Each returns the step that waits for its repair.
 */
record RosterFaults(TestCluster cluster, Clients clients, List<String> instanceIds) {
  /** Kills {@code instance} so that no probe gets a reply. Its alert's command must retire it. */
  FaultInjector.FinalStep removeHost(ServiceInstance instance) throws IOException {
    boolean registered = awaitLiveEmitters();
    long startMicros = Micros.readClock();
    cluster.getNetwork().silenceClientPort(clients.proxy().getProbePort(instance.getId()));
    instance.killProcess();
    Pattern alert =
        Pattern.compile(
            "of "
                + ServiceInstance.SERVICE
                + " on "
                + instance.getId()
                + " is silent.*`raceproof (.+)`");
    return () -> {
      Optional<String> command =
          clients
              .observer()
              .awaitStatus(
                  TestCluster.RECOVERY_TIMEOUT, status -> findCommand(status, alert).isPresent())
              .flatMap(status -> findCommand(status, alert));
      boolean retired = command.isPresent() && cluster.runCommand(command.get().split(" "));
      recordError(History.RosterError.Type.DEAD_BUT_LISTED, List.of(instance.getId()), startMicros);
      instance.startAndAwait();
      return registered && retired;
    };
  }

  FaultInjector.FinalStep retireRunningInstance(String instanceId, boolean disconnected)
      throws IOException {
    boolean registered = awaitLiveEmitters();
    if (disconnected) {
      clients.faults().disconnectInstance(instanceId);
    }
    FaultInjector.FinalStep repair =
        runWrongCommand(List.of(instanceId), "emitters", "retire", instanceId);
    return () -> repair.runStep() && registered;
  }

  /** Passes the live instances of another fleet. */
  FaultInjector.FinalStep syncWrongList() throws IOException {
    Path file = Files.writeString(Files.createTempFile("live-instances", ".txt"), "staging-0\n");
    try {
      return runWrongCommand(instanceIds, "emitters", "sync", "--live=" + file);
    } finally {
      Files.delete(file);
    }
  }

  private FaultInjector.FinalStep runWrongCommand(List<String> affectedIds, String... arguments)
      throws IOException {
    long startMicros = Micros.readClock();
    boolean succeeded = cluster.runCommand(arguments);
    return () -> {
      boolean live = awaitLiveEmitters();
      recordError(History.RosterError.Type.RUNNING_BUT_RETIRED, affectedIds, startMicros);
      return succeeded && live;
    };
  }

  private boolean awaitLiveEmitters() throws IOException {
    return clients
        .observer()
        .awaitStatus(
            TestCluster.RECOVERY_TIMEOUT,
            status ->
                status.emitters().stream()
                    .filter(emitter -> emitter.state() == EmitterStatus.State.LIVE)
                    .map(EmitterStatus::instanceId)
                    .toList()
                    .containsAll(instanceIds))
        .isPresent();
  }

  private void recordError(
      History.RosterError.Type type, List<String> affectedIds, long startMicros) {
    for (String instanceId : affectedIds) {
      clients
          .recorder()
          .addRosterError(
              new History.RosterError(type, instanceId, startMicros, Micros.readClock()));
    }
  }

  private static Optional<String> findCommand(ClusterStatus status, Pattern alert) {
    return alert
        .matcher(String.join("\n", status.alerts()))
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }
}
