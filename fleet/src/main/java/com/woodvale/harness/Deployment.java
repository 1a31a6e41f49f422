package com.woodvale.harness;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.host.GatewayMain;
import com.woodvale.host.ServiceMain;
import com.woodvale.plan.FleetSpec;
import com.woodvale.plan.Topology;
import com.woodvale.util.Address;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import com.woodvale.util.Threads;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One host's share of a fleet's processes. {@link #stopProcesses} may be called from any thread.
 */
public final class Deployment {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(5);
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private final ProcessGroup processes;

  public Deployment(DataDirectory directory) {
    this.processes = new ProcessGroup(directory);
  }

  /**
   * Returns when the processes of this host accept connections.
   *
   * @param jvmOptions options for the service JVMs, such as those of the agent
   */
  public void startProcesses(Topology topology, int hostIndex, Build build, List<String> jvmOptions)
      throws IOException {
    String host = topology.hosts().get(hostIndex);
    for (Address shard : selectLocal(topology.redisShards(), host)) {
      processes.startStore(
          "redis",
          shard.port(),
          "--bind",
          topology.getBindHost(shard),
          "--protected-mode",
          "no",
          "--maxclients",
          60_000);
    }
    for (Address gateway : selectLocal(topology.gateways(), host)) {
      processes.startProcess(
          "gateway-" + gateway.port(),
          Catalog.buildJavaCommand(
              "-cp", build.getJarFile().toString(), GatewayMain.class.getName()),
          Catalog.buildListenerEnvironment(topology, gateway));
    }
    selectLocal(topology.redisShards(), host).forEach(this::waitUntilListening);
    FleetSpec.Sql sql = topology.spec().selection().sql();
    if (sql != null) {
      DatabaseServer.startServer(topology, sql.engine(), processes);
    }
    Optional<Address> broker = topology.findBroker();
    if (broker.isPresent()) {
      startRabbitmq(broker.get());
    }
    List<Address> listeners = new ArrayList<>(topology.gateways());
    for (int processIndex = 0;
        processIndex < topology.spec().size().processCount();
        processIndex++) {
      String name = topology.getProcessName(processIndex);
      for (Address instance : selectLocal(topology.getInstances(processIndex), host)) {
        Catalog.Service service = Catalog.describeInstance(topology, build, processIndex, instance);
        List<String> command = new ArrayList<>(service.command());
        command.addAll(command.indexOf("-jar"), jvmOptions);
        command.add(1, "-Draceproof.service=" + name);
        if (topology.hosts().size() > 1) {
          command.add(1, "-Draceproof.instance=" + formatPodName(name, instance));
        }
        processes.startProcess(name + "-" + instance.port(), command, service.env());
        listeners.add(instance);
      }
    }
    selectLocal(listeners, host).forEach(this::waitUntilListening);
  }

  private void startRabbitmq(Address broker) throws IOException {
    Address portMapper = new Address(broker.host(), broker.port() + 2);
    processes.startStore("epmd", portMapper.port());
    waitUntilListening(portMapper);
    processes.startStore(
        "rabbitmq", broker.port(), "rabbitmq", broker.port() + 1, portMapper.port());
    waitUntilListening(broker);
  }

  static String formatPodName(String processName, Address instance) {
    return processName + "-" + instance.host() + "-" + instance.port();
  }

  /** Warms up the services of one host in parallel. Every host's Redis shards must be running. */
  static void warmUpServices(Topology topology, int hostIndex) {
    String host = topology.hosts().get(hostIndex);
    List<CompletableFuture<Http.Response>> responses =
        IntStream.range(0, topology.spec().size().processCount())
            .mapToObj(processIndex -> selectLocal(topology.getInstances(processIndex), host))
            .flatMap(List::stream)
            .map(
                instance ->
                    Http.sendAsync(
                        Http.buildPost(instance.toUri(ServiceMain.WARM_UP_PATH), Document.EMPTY)))
            .toList();
    responses.forEach(CompletableFuture::join);
  }

  public void stopProcesses() throws IOException {
    processes.stopAll();
  }

  /** Asks the running gateways how many calls they got that no live trial can have made. */
  public static long countReplayedGatewayCalls(Topology topology) {
    return topology.gateways().stream()
        .mapToLong(
            gateway ->
                Http.send(Http.buildPost(gateway.toUri(GatewayPaths.READ_TOTALS), Document.EMPTY))
                    .body()
                    .getLong("replayed_calls"))
        .sum();
  }

  private void waitUntilListening(Address address) {
    Threads.waitUntil(
        address + " accepts connections",
        STARTUP_TIMEOUT,
        () -> {
          processes.requireAllAlive();
          return acceptsConnections(address);
        });
  }

  static boolean acceptsConnections(Address address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static List<Address> selectLocal(List<Address> addresses, String host) {
    return addresses.stream().filter(address -> address.host().equals(host)).toList();
  }
}
