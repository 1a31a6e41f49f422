package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The agent's own connection to one database. The agent writes nothing to a connection of the
 * service, so no probe can change, delay or fail a reply there. One daemon thread does all I/O, and
 * ends when the connection is idle.
 *
 * <p>A caller waits for a probe only while the server is near and answers in time. Thread-safe.
 */
final class ProbeConnection {
  private static final int MAX_CONNECTION_COUNT = 128;
  private static final int MAX_QUEUED_COUNT = 32;
  private static final long WAIT_TIMEOUT_MILLIS = 200;

  /** The first probe of a process also loads and links this code. */
  private static final long FIRST_WAIT_TIMEOUT_MILLIS = 1000;

  private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int ROUND_TRIP_SAMPLE_COUNT = 8;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REFUSAL_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MIN_SOCKET_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LIMIT_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final RedisCommand PING = RedisCommand.of("PING");

  /** Guarded by itself. */
  private static final Map<ProbeRoute.Login, ProbeConnection> CONNECTIONS = new HashMap<>();

  private static final ClassValue<Boolean> NON_BLOCKING_THREADS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          boolean inherited = type.getSuperclass() != null && get(type.getSuperclass());
          for (Class<?> implemented : type.getInterfaces()) {
            inherited |= get(implemented);
          }
          return inherited
              || type.getName().endsWith("netty.util.concurrent.FastThreadLocalThread")
              || type.getName().equals("reactor.core.scheduler.NonBlocking");
        }
      };

  private static volatile boolean anyWaitEnded;

  private final ProbeRoute.Login login;
  private final ProbeConnector connector;

  // Guarded by this.
  private final List<Probe> queuedProbes = new ArrayList<>();
  private long retryNanos = System.nanoTime();
  private boolean closed;
  private long limitCheckNanos = System.nanoTime() - LIMIT_CHECK_INTERVAL_NANOS;

  private volatile boolean responsive = true;
  private volatile boolean distant;
  private volatile boolean crowded;

  /** When the service last connected. Written under {@link #CONNECTIONS}. */
  private volatile long serviceConnectNanos;

  // Confined to the connection's thread.
  private @Nullable ProbeSocket socket;
  private long socketOpenNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long roundTripCount;

  private ProbeConnection(ProbeRoute.Login login, ProbeConnector connector) {
    this.login = login;
    this.connector = connector;
  }

  /** Returns null if {@code route} has no connector, or the process has too many connections. */
  static @Nullable ProbeConnection getOrOpen(ProbeRoute route) {
    ProbeConnector connector = route.connector();
    synchronized (CONNECTIONS) {
      ProbeConnection connection = CONNECTIONS.get(route.login());
      if (connection == null && connector != null && CONNECTIONS.size() < MAX_CONNECTION_COUNT) {
        connection = new ProbeConnection(route.login(), connector);
        // The thread must retain neither the caller's thread-locals nor its class loader.
        Thread thread = new Thread(null, connection::runProbes, "raceproof-redis-probe", 0, false);
        thread.setDaemon(true);
        thread.setContextClassLoader(null);
        thread.start();
        CONNECTIONS.put(route.login(), connection);
        connection.serviceConnectNanos = route.connectNanos();
      } else if (connection != null && route.connectNanos() - connection.serviceConnectNanos > 0) {
        connection.serviceConnectNanos = route.connectNanos();
      }
      return connection;
    }
  }

  /** Queues {@code probe}, or ends it without a reply. */
  synchronized void submitProbe(Probe probe) {
    if (closed || queuedProbes.size() >= MAX_QUEUED_COUNT || System.nanoTime() - retryNanos < 0) {
      probe.endProbe(null);
    } else {
      queuedProbes.add(probe);
      notifyAll();
    }
  }

  /**
   * Queues {@code query}, an {@code INFO clients}, periodically and after the service has
   * connected. Near the server's limit, the socket then stays open no longer.
   */
  synchronized void checkClientLimit(RedisCommand query) {
    long nowNanos = System.nanoTime();
    if (nowNanos - retryNanos >= 0
        && (nowNanos - limitCheckNanos >= LIMIT_CHECK_INTERVAL_NANOS
            || serviceConnectNanos - limitCheckNanos > 0)) {
      limitCheckNanos = nowNanos;
      submitProbe(new Probe(query, reply -> crowded = ClientLimit.isNearlyReached(reply)));
    }
  }

  /** Returns the reply to {@code command}, or null if the caller may not wait for it. */
  @Nullable RedisValue executeCommand(RedisCommand command) {
    if (isNonBlockingThread()) {
      return null;
    }
    // A PING shows when waiting can resume.
    boolean waits = responsive && !distant;
    Probe probe = new Probe(waits ? command : PING, reply -> {});
    submitProbe(probe);
    return waits && awaitProbe(probe) ? probe.getReply() : null;
  }

  /** Returns whether {@code probe} has ended. Keeps the caller's interrupt status. */
  boolean awaitProbe(Probe probe) {
    if (!probe.isDone() && responsive && !distant && !isNonBlockingThread()) {
      try {
        if (!probe.awaitEnd(anyWaitEnded ? WAIT_TIMEOUT_MILLIS : FIRST_WAIT_TIMEOUT_MILLIS)) {
          responsive = false;
        }
        anyWaitEnded = true;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    return probe.isDone();
  }

  private static boolean isNonBlockingThread() {
    return NON_BLOCKING_THREADS.get(Thread.currentThread().getClass());
  }

  private void runProbes() {
    try {
      for (List<Probe> probes = takeProbes(); !probes.isEmpty(); probes = takeProbes()) {
        try {
          executeProbes(probes);
          if (crowded) {
            crowded = false;
            suspendProbes(LIMIT_CHECK_INTERVAL_NANOS);
            AgentRuntime.getBackend()
                .countUnwatched("redis", "probes of a server near its maxclients");
          }
        } catch (IOException | RuntimeException | Error failure) {
          startBackoff(failure);
        } finally {
          for (Probe probe : probes) {
            probe.endProbe(null);
          }
        }
      }
    } catch (InterruptedException | RuntimeException | Error ignored) {
      // The next probe opens another connection.
    } finally {
      closeConnection();
    }
  }

  /** Returns no probes after the idle timeout, which starts at the end of any backoff. */
  private synchronized List<Probe> takeProbes() throws InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutNanos = IDLE_TIMEOUT_NANOS + Math.max(0, retryNanos - startNanos);
    while (queuedProbes.isEmpty() && System.nanoTime() - startNanos < timeoutNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos - (System.nanoTime() - startNanos));
    }
    List<Probe> probes = List.copyOf(queuedProbes);
    queuedProbes.clear();
    return probes;
  }

  private void executeProbes(List<Probe> probes) throws IOException {
    // A proxy or a virtual address may lead the service's newer connections to another server.
    if (serviceConnectNanos - socketOpenNanos > 0
        && System.nanoTime() - socketOpenNanos >= MIN_SOCKET_AGE_NANOS) {
      closeSocket();
    }
    ProbeSocket reused = socket;
    if (reused != null) {
      try {
        measureProbes(reused, probes);
        return;
      } catch (SocketTimeoutException stalled) {
        throw stalled;
      } catch (IOException closedWhileIdle) {
        closeSocket();
      }
    }
    socketOpenNanos = System.nanoTime();
    ProbeSocket opened = ProbeSocket.openSocket(connector, login);
    socket = opened;
    measureProbes(opened, probes);
  }

  /** The shortest round trip measures the network, whatever the load on either machine. */
  private void measureProbes(ProbeSocket open, List<Probe> probes) throws IOException {
    long startNanos = System.nanoTime();
    open.executeProbes(probes);
    long elapsedNanos = System.nanoTime() - startNanos;
    minRoundTripNanos = Math.min(minRoundTripNanos, elapsedNanos);
    distant =
        ++roundTripCount >= ROUND_TRIP_SAMPLE_COUNT && minRoundTripNanos > MAX_ROUND_TRIP_NANOS;
    responsive = elapsedNanos < TimeUnit.MILLISECONDS.toNanos(WAIT_TIMEOUT_MILLIS);
  }

  private void startBackoff(Throwable failure) {
    responsive = false;
    boolean refused = failure instanceof ProbeSocket.LoginException;
    suspendProbes(refused ? REFUSAL_BACKOFF_NANOS : FAILURE_BACKOFF_NANOS);
    if (refused) {
      AgentRuntime.getBackend()
          .countUnwatched("redis", "probe connection refused: " + failure.getMessage());
    }
  }

  private void suspendProbes(long durationNanos) {
    closeSocket();
    synchronized (this) {
      retryNanos = System.nanoTime() + durationNanos;
      failQueuedProbes();
    }
  }

  private void closeConnection() {
    synchronized (CONNECTIONS) {
      CONNECTIONS.remove(login, this);
    }
    synchronized (this) {
      closed = true;
      failQueuedProbes();
    }
    closeSocket();
  }

  private synchronized void failQueuedProbes() {
    for (Probe probe : queuedProbes) {
      probe.endProbe(null);
    }
    queuedProbes.clear();
  }

  private void closeSocket() {
    ProbeSocket open = socket;
    socket = null;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException ignored) {
      // The descriptor is released in any case.
    }
  }
}
