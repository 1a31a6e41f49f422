package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.TestCluster;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.faulttest.load.ClusterObserver;
import io.raceproof.faulttest.load.ServiceInstance;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The faults that make the emitter roster wrong. Each returns the step that waits for its repair.
 */
record RosterFaults(TestCluster cluster, Clients clients, List<String> instanceIds) {
  /** Kills {@code instance} so that no probe gets a reply. Its alert's command must retire it. */
  FaultInjector.FinalStep removeHost(ServiceInstance instance) throws IOException {
    boolean registered = awaitLiveEmitters(instanceIds);
    long startMicros = Micros.readClock();
    cluster.getNetwork().silenceClientPort(clients.proxy().getProbePort(instance.getId()));
    instance.killProcess();
    Pattern alert =
        Pattern.compile(
            "of "
                + instance.getService()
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
      recordError(
          History.RosterError.Type.DEAD_BUT_LISTED,
          List.of(instance.getId()),
          startMicros,
          Micros.readClock());
      instance.startAndAwait();
      return registered && retired;
    };
  }

  FaultInjector.FinalStep retireRunningInstance(String instanceId, boolean disconnected)
      throws IOException {
    boolean registered = awaitLiveEmitters(instanceIds);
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
    CompletableFuture<Long> revokedMicros =
        CompletableFuture.supplyAsync(
            () -> awaitRevocation(affectedIds), task -> new Thread(task, "revocation").start());
    return () -> {
      boolean live = awaitLiveEmitters(instanceIds);
      long endMicros = Math.min(Micros.readClock(), revokedMicros.getNow(Long.MAX_VALUE));
      recordError(
          History.RosterError.Type.RUNNING_BUT_RETIRED, affectedIds, startMicros, endMicros);
      return succeeded && live;
    };
  }

  /**
   * Returns when {@code affectedIds} were live again, or {@link Long#MAX_VALUE} after a timeout.
   */
  private long awaitRevocation(List<String> affectedIds) {
    try {
      // A status request that is in flight may precede the retirement.
      Polling.sleepMillis(ClusterObserver.REQUEST_TIMEOUT.toMillis());
      return awaitLiveEmitters(affectedIds) ? Micros.readClock() : Long.MAX_VALUE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean awaitLiveEmitters(List<String> expectedIds) throws IOException {
    return clients
        .observer()
        .awaitStatus(
            TestCluster.RECOVERY_TIMEOUT,
            status ->
                status.emitters().stream()
                    .filter(emitter -> emitter.state() == EmitterStatus.State.LIVE)
                    .map(EmitterStatus::instanceId)
                    .toList()
                    .containsAll(expectedIds))
        .isPresent();
  }

  void recordError(
      History.RosterError.Type type, List<String> affectedIds, long startMicros, long endMicros) {
    for (String instanceId : affectedIds) {
      clients
          .recorder()
          .addRosterError(new History.RosterError(type, instanceId, startMicros, endMicros));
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
