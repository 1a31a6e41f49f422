package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.LeaderBusyException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One request to whichever controller leads. A slow leader and a paused one look alike, so neither
 * kind of call gives up on a controller only to find out which it is. Confined to one thread.
 */
final class LeaderCall {
  /** A heartbeat must reach a paused leader's successor before that declares the sender dead. */
  private static final long HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long POLL_MILLIS = 100;

  /** The requests of a hedged call to one controller. */
  private record Attempts(int count, long nextNanos) {}

  private final NodeClient client;
  private final ControllerUrls urls;
  private final NodeClient.Request request;
  private final List<NodeClient.Exchange> pending = new ArrayList<>();
  private final BlockingQueue<NodeClient.Exchange> finished = new LinkedBlockingQueue<>();
  private final Map<String, Attempts> attemptsByUrl = new HashMap<>();
  private final Map<String, String> failuresByUrl = new TreeMap<>();

  LeaderCall(NodeClient client, ControllerUrls urls, NodeClient.Request request) {
    this.client = client;
    this.urls = urls;
    this.request = request;
  }

  /**
   * Asks one controller at a time, each for the request's timeout or until another call has found a
   * different leader.
   */
  byte[] callSequentially() throws IOException {
    for (Optional<String> url = findUntriedUrl(); url.isPresent(); url = findUntriedUrl()) {
      long startNanos = System.nanoTime();
      NodeClient.Exchange exchange = startExchange(url.get(), /* urgent= */ false);
      try {
        while (pending.contains(exchange)
            && System.nanoTime() - startNanos < request.timeout().toNanos()
            && !urls.isReplaced(url.get(), startNanos)) {
          byte[] response = pollResponse();
          if (response != null) {
            return response;
          }
        }
      } finally {
        abandonPending();
      }
    }
    throw new IOException(describeFailures());
  }

  /**
   * Also asks the other controllers while one is silent, and accepts the first response within the
   * request's timeout. A silent controller is asked again every 2 s, which is less than the normal
   * rate: its replies or its connection may be lost, and it must not declare the sender dead. The
   * request must be idempotent.
   */
  byte[] callHedged() throws IOException {
    long startNanos = System.nanoTime();
    long nextHedgeNanos = startNanos;
    try {
      while (System.nanoTime() - startNanos < request.timeout().toNanos()) {
        if (pending.isEmpty() && findUntriedUrl().isEmpty()) {
          throw new IOException(describeFailures());
        }
        long nowNanos = System.nanoTime();
        Optional<String> url = findUntriedUrl().or(() -> findDueUrl(nowNanos));
        if (url.isPresent() && nowNanos - nextHedgeNanos >= 0) {
          int count = attemptsByUrl.getOrDefault(url.get(), new Attempts(0, 0)).count();
          attemptsByUrl.put(url.get(), new Attempts(count + 1, nowNanos + HEDGE_DELAY_NANOS));
          nextHedgeNanos = count == 0 ? nowNanos + HEDGE_DELAY_NANOS : nowNanos;
          startExchange(url.get(), /* urgent= */ true);
        }
        int pendingCount = pending.size();
        byte[] response = pollResponse();
        if (response != null) {
          return response;
        }
        if (pending.size() < pendingCount) {
          nextHedgeNanos = nowNanos;
        }
      }
    } finally {
      abandonPending();
    }
    throw new LeaderBusyException(describeFailures());
  }

  private Optional<String> findUntriedUrl() {
    return urls.listUrls().stream().filter(url -> !failuresByUrl.containsKey(url)).findFirst();
  }

  private Optional<String> findDueUrl(long nowNanos) {
    return attemptsByUrl.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue().nextNanos() >= 0)
        .min(Comparator.comparingInt(entry -> entry.getValue().count()))
        .map(Map.Entry::getKey);
  }

  private NodeClient.Exchange startExchange(String url, boolean urgent) throws IOException {
    NodeClient.Exchange exchange = client.startRequest(url, request, urgent);
    failuresByUrl.put(url, exchange.describeTimeout(request.timeout()));
    pending.add(exchange);
    exchange.addListener(finished::add);
    return exchange;
  }

  /** Returns null if no pending exchange has succeeded within {@link #POLL_MILLIS}. */
  private byte @Nullable [] pollResponse() throws IOException {
    NodeClient.Exchange exchange;
    try {
      exchange = finished.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a request to the controllers");
    }
    if (exchange == null || !pending.remove(exchange)) {
      return null;
    }
    String url = exchange.getBaseUrl();
    try {
      byte[] response = exchange.awaitResponse(Duration.ZERO);
      urls.recordAnswer(url);
      return response;
    } catch (LeaderBusyException e) {
      urls.recordAnswer(url);
      throw e;
    } catch (IOException e) {
      urls.recordFailure(url);
      failuresByUrl.put(url, String.valueOf(e.getMessage()));
      long delayNanos = ThreadLocalRandom.current().nextLong(MIN_RETRY_NANOS, 2 * MIN_RETRY_NANOS);
      attemptsByUrl.put(url, new Attempts(1, System.nanoTime() + delayNanos));
      return null;
    }
  }

  private void abandonPending() {
    pending.forEach(NodeClient.Exchange::abandonRequest);
    pending.clear();
  }

  private String describeFailures() {
    return "the controllers have no leader (" + String.join("; ", failuresByUrl.values()) + ")";
  }
}
