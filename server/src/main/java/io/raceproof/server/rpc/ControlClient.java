package io.raceproof.server.rpc;

import io.raceproof.controller.Controller;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.Voter;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Implements the controller's interfaces by calling whichever controller leads: directly if it is
 * in this process, and otherwise over HTTP, starting with the one that answered last. Thread-safe.
 */
public final class ControlClient {
  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final NodeClient client;
  private final @Nullable Controller localController;

  /** In the order in which the next call tries them. Guarded by {@code this}. */
  private final Deque<String> controllerUrls;

  public ControlClient(
      NodeClient client, List<String> controllerUrls, @Nullable Controller localController) {
    this.client = client;
    this.controllerUrls = new ArrayDeque<>(controllerUrls);
    this.localController = localController;
  }

  /**
   * Returns a proxy whose calls try each controller once, and again until {@code retryTimeout} has
   * passed.
   */
  public <T> T createProxy(Class<T> type, Duration retryTimeout) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getDeclaringClass() == Object.class
                    ? method.invoke(this, arguments)
                    : callWithRetries(
                        new ControlMethod(method),
                        arguments == null ? new Object[0] : arguments,
                        retryTimeout)));
  }

  /** Learns of controllers that were added or removed since this node started. */
  public void refreshControllers() throws IOException {
    List<String> urls = listUrls();
    List<String> failures = new ArrayList<>();
    for (String url : urls) {
      try {
        byte[] reply =
            client.sendRequest(
                url, PeerMethod.GET_VOTER_STATUS, new byte[0], Duration.ofSeconds(2));
        VoterStatus status = Json.decodeValue(reply, VoterStatus.class);
        applyStatus(status);
        if (status.leader()) {
          return;
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (failures.size() == urls.size()) {
      throw new IOException(String.join("; ", failures));
    }
  }

  private synchronized void applyStatus(VoterStatus status) {
    List<String> voterUrls = status.voters().stream().map(Voter::address).toList();
    voterUrls.stream()
        .filter(url -> !controllerUrls.contains(url))
        .forEach(controllerUrls::addLast);
    if (status.leader()) {
      controllerUrls.retainAll(voterUrls);
    }
  }

  private @Nullable Object callWithRetries(
      ControlMethod method, Object[] arguments, Duration retryTimeout) throws IOException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    while (true) {
      try {
        return callLeader(method, arguments);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Polling.sleepMillis(RETRY_INTERVAL_MILLIS);
    }
  }

  private @Nullable Object callLeader(ControlMethod method, Object[] arguments) throws IOException {
    if (localController != null && localController.isLeader()) {
      return method.invokeMethod(
          localController.getService(method.method().getDeclaringClass()), arguments);
    }
    NodeClient.Request request = method.encodeRequest(arguments);
    List<String> failures = new ArrayList<>();
    for (String url : listUrls()) {
      try {
        byte[] result = client.sendRequest(url, request);
        moveUrl(url, Deque::addFirst);
        return method.decodeResult(result);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        moveUrl(url, Deque::addLast);
        failures.add(e.getMessage());
      }
    }
    throw new IOException(
        "the controllers have no leader ("
            + failures.stream().sorted().collect(Collectors.joining("; "))
            + ")");
  }

  private synchronized List<String> listUrls() {
    return List.copyOf(controllerUrls);
  }

  private synchronized void moveUrl(String url, BiConsumer<Deque<String>, String> insertUrl) {
    if (controllerUrls.remove(url)) {
      insertUrl.accept(controllerUrls, url);
    }
  }
}
