package io.raceproof.faulttest.load;

import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.NodeStatus;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.rpc.Polling;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status and the findings every second, as a user would, from one node after another.
 * Thread-safe.
 */
public final class ClusterObserver implements AutoCloseable {
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final Endpoints endpoints;
  private final Recorder recorder;
  private final NodeClient client;
  private final FindingSampler sampler = new FindingSampler();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Thread thread = new Thread(this::pollCluster, "cluster-observer");
  private volatile String leaderId = "";
  private volatile @Nullable ClusterStatus latestStatus;

  public ClusterObserver(Endpoints endpoints, Recorder recorder) {
    this.endpoints = endpoints;
    this.recorder = recorder;
    client = new NodeClient(endpoints.credentials(), TokenKind.READER);
    thread.start();
  }

  /** Returns the id of the node that last answered as the leader. */
  public String getLeaderId() {
    return leaderId;
  }

  /** Returns the first status that arrives from now on and satisfies {@code condition}. */
  public Optional<ClusterStatus> awaitStatus(Duration timeout, Predicate<ClusterStatus> condition)
      throws IOException {
    latestStatus = null;
    List<ClusterStatus> matches = new ArrayList<>();
    Polling.waitUntil(
        timeout,
        () -> Optional.ofNullable(latestStatus).filter(condition).map(matches::add).isPresent());
    return matches.stream().findFirst();
  }

  public byte[] downloadBundle(String findingId) throws IOException {
    for (int remainingCount = 2 * endpoints.collectorHosts().size(); ; remainingCount--) {
      try {
        return sendRequest(selectUrl(), "/api/v1/findings/" + findingId + "/bundle");
      } catch (IOException e) {
        if (remainingCount == 0) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollCluster() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(Duration.ofMillis(takeSample() ? 1000 : 200).toNanos());
    }
  }

  private boolean takeSample() {
    String url = selectUrl();
    try {

      ClusterStatus status =
          Json.decodeValue(sendRequest(url, "/api/v1/status"), ClusterStatus.class);
      recorder.addStatusSample(History.StatusSample.of(Micros.readClock(), status));
      latestStatus = status;
      status.nodes().stream().filter(NodeStatus::leader).forEach(node -> leaderId = node.id());
      recorder.addFindings(listFindings(url));
      return true;
    } catch (IOException unavailable) {
      return false;
    }
  }

  private List<Finding> listFindings(String url) throws IOException {
    return sampler.expandGroups(
        List.of(Json.decodeValue(sendRequest(url, "/api/v1/findings?state=all"), Finding[].class)),
        id ->
            Json.decodeValue(sendRequest(url, "/api/v1/findings/" + id), FindingDetail.class)
                .variants());
  }

  private String selectUrl() {
    List<String> hosts = endpoints.collectorHosts();
    return Endpoints.formatApiUrl(hosts.get(requestCount.getAndIncrement() % hosts.size()));
  }

  private byte[] sendRequest(String url, String path) throws IOException {
    return client.sendRequest(url, NodeClient.Request.get(path, REQUEST_TIMEOUT));
  }
}
