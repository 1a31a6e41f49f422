package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.protocol.witness.OperationQuery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Asks one collector, which asks the others. After a failure it selects another. Thread-safe. */
public final class CollectorClient implements OperationSource {
  public static final String PATH = "/internal/operations";

  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /** The body of a request to {@link #PATH}, which is answered with an array of events. */
  public record Request(OperationQuery query, long nearMicros) {}

  private final NodeClient client;
  private final StatusSource statuses;
  private volatile @Nullable String collectorUrl;

  public CollectorClient(NodeClient client, StatusSource statuses) {
    this.client = client;
    this.statuses = statuses;
  }

  @Override
  public List<Event> findOperations(OperationQuery query, long nearMicros) throws IOException {
    String url = collectorUrl;
    if (url == null) {
      url = selectCollector();
      collectorUrl = url;
    }
    try {
      byte[] reply =
          client.sendRequest(
              url,
              NodeClient.Request.post(
                  PATH, Json.encodeValue(new Request(query, nearMicros)), TIMEOUT));
      return List.of(Json.decodeValue(reply, Event[].class));
    } catch (IOException e) {
      collectorUrl = null;
      throw e;
    }
  }

  private String selectCollector() throws IOException {
    List<NodeStatus> collectors =
        statuses.getStatus().nodes().stream().filter(node -> node.partitionCount() > 0).toList();
    if (collectors.isEmpty()) {
      throw new IOException("no collector is up");
    }
    return collectors.get(ThreadLocalRandom.current().nextInt(collectors.size())).api();
  }
}
