package io.raceproof.benchmarks.queue;

import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.CredentialsGenerator;
import io.raceproof.server.security.TokenKind;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three controller processes, and clients that follow their leader. Thread-safe. */
final class ControllerCluster implements Closeable {
  private static final int CONTROLLER_COUNT = 3;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  private final JavaProcesses processes =
      new JavaProcesses(Path.of(System.getProperty("java.io.tmpdir")), List.of());
  private final Map<String, Process> controllersById = new ConcurrentHashMap<>();
  private final List<String> urls;
  private final @Nullable Credentials credentials;
  private final ControlClient client;

  ControllerCluster(int basePort, boolean tls) throws IOException {
    credentials =
        tls
            ? CredentialsGenerator.createCredentials(
                processes.getDirectory().resolve("credentials"), List.of("127.0.0.1"))
            : null;
    urls =
        IntStream.range(0, CONTROLLER_COUNT)
            .mapToObj(index -> (tls ? "https" : "http") + "://127.0.0.1:" + (basePort + index))
            .toList();
    client = createClient();
  }

  /** With TLS, each client has connections of its own, as a node has. */
  ControlClient createClient() {
    return new ControlClient(new NodeClient(credentials, TokenKind.PEER), urls, null);
  }

  void startControllers(Path productRoot) throws IOException {
    Path configurationFile =
        Files.writeString(processes.getDirectory().resolve("raceproof.yaml"), "services: {}\n");
    String voters =
        IntStream.range(0, CONTROLLER_COUNT)
            .mapToObj(index -> "node-" + index + "=" + urls.get(index))
            .collect(Collectors.joining(","));
    for (int index = 0; index < CONTROLLER_COUNT; index++) {
      String id = "node-" + index;
      List<String> command =
          new ArrayList<>(
              List.of(
                  productRoot.resolve("bin/raceproof").toString(),
                  "node",
                  "--id=" + id,
                  "--failure-domain=" + id,
                  "--roles=controller",
                  "--data-dir=" + processes.getDirectory().resolve(id),
                  "--config=" + configurationFile,
                  "--controllers=" + voters,
                  "--api-port=" + URI.create(urls.get(index)).getPort()));
      if (credentials != null) {
        command.add("--credentials=" + credentials.directory());
      }
      controllersById.put(id, processes.startCommand(id, command));
    }
    processes.waitUntilReady(() -> getStatus().nodes().size() == CONTROLLER_COUNT);
  }

  <T> T createProxy(Class<T> type) {
    return client.createProxy(type, RETRY_TIMEOUT);
  }

  ClusterStatus getStatus() throws IOException {
    return createProxy(StatusSource.class).getStatus();
  }

  Process findLeader() throws IOException {
    String id =
        getStatus().nodes().stream().filter(NodeStatus::leader).findFirst().orElseThrow().id();
    return Objects.requireNonNull(controllersById.get(id));
  }

  List<Process> listControllers() {
    return List.copyOf(controllersById.values());
  }

  @Override
  public void close() throws IOException {
    processes.close();
  }
}
