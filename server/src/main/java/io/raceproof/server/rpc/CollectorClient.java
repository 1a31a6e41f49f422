package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.cluster.LogRange;
import io.raceproof.protocol.cluster.NodeDirectory;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.witness.OperationQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the collectors. A lookup goes to one, which asks the others; after a failure, to another.
 * Thread-safe.
 */
public final class CollectorClient implements CollectorDirectory {
  public static final String PATH = "/internal/operations";
  public static final String RANGE_PATH = "/internal/log-range";

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Duration LISTING_LIFETIME = Duration.ofSeconds(5);

  /** The body of a request to {@link #PATH}, which is answered with an array of events. */
  public record Request(OperationQuery query, long nearMicros) {}

  private final NodeClient client;
  private final NodeDirectory directory;
  private final StatusSource statuses;
  private final AbsentCollectors absences = new AbsentCollectors();
  private volatile @Nullable String collectorUrl;
  private Map<String, ExampleSource> exampleSources = Map.of();
  private long listedNanos;

  public CollectorClient(NodeClient client, ControlClient control) {
    this.client = client;
    directory = control.createProxy(NodeDirectory.class, Duration.ZERO);
    statuses = control.createProxy(StatusSource.class, Duration.ZERO);
  }

  @Override
  public List<Event> findOperations(OperationQuery query, long nearMicros) throws IOException {
    byte[] reply = sendRequest(PATH, Json.encodeValue(new Request(query, nearMicros)));
    return List.of(Json.decodeValue(reply, Event[].class));
  }

  @Override
  public LogRange readLogRange() throws IOException {
    try {
      return Json.decodeValue(sendRequest(RANGE_PATH, new byte[0]), LogRange.class);
    } catch (NoSuchElementException earlierRelease) {
      return LogRange.estimate();
    }
  }

  private byte[] sendRequest(String path, byte[] body) throws IOException {
    String url = collectorUrl;
    if (url == null) {
      url = selectCollector();
      collectorUrl = url;
    }
    try {
      return client.sendRequest(url, NodeClient.Request.post(path, body, TIMEOUT));
    } catch (IOException e) {
      collectorUrl = null;
      throw e;
    }
  }

  @Override
  public synchronized Map<String, ExampleSource> listExampleSources() throws IOException {
    if (exampleSources.isEmpty() || System.nanoTime() - listedNanos > LISTING_LIFETIME.toNanos()) {
      exampleSources =
          requireCollectors(absences.selectCollectors(listNodes(), System.nanoTime())).stream()
              .collect(
                  Collectors.toMap(NodeStatus::id, node -> new ExampleClient(client, node.api())));
      listedNanos = System.nanoTime();
    }
    return exampleSources;
  }

  @Override
  public synchronized boolean mayLackExamples() {
    return absences.mayLackExamples();
  }

  private List<NodeStatus> listNodes() throws IOException {
    try {
      return directory.listNodes();
    } catch (NoSuchElementException unknownMethod) {
      // The controller runs an earlier release.
      return statuses.getStatus().nodes();
    }
  }

  private String selectCollector() throws IOException {
    List<NodeStatus> collectors =
        requireCollectors(listNodes().stream().filter(node -> node.partitionCount() > 0).toList());
    return collectors.get(ThreadLocalRandom.current().nextInt(collectors.size())).api();
  }

  private static List<NodeStatus> requireCollectors(List<NodeStatus> collectors)
      throws IOException {
    if (collectors.isEmpty()) {
      throw new IOException("no collector is up");
    }
    return collectors;
  }
}
