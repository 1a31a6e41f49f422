package io.raceproof.server.rpc;

import io.raceproof.controller.Controller;
import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.VoterStatus;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Implements the controller's interfaces by calling whichever controller leads: directly if it is
 * in this process, and otherwise over HTTP, starting with the one that answered last. Thread-safe.
 */
public final class ControlClient {
  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 800;

  private final NodeClient client;
  private final @Nullable Controller localController;

  private final ControllerUrls controllerUrls;

  public ControlClient(
      NodeClient client, List<String> controllerUrls, @Nullable Controller localController) {
    this.client = client;
    this.controllerUrls = new ControllerUrls(controllerUrls);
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
    List<String> urls = controllerUrls.listUrls();
    List<String> failures = new ArrayList<>();
    for (String url : urls) {
      try {
        byte[] reply =
            client.sendRequest(
                url, PeerMethod.GET_VOTER_STATUS, new byte[0], Duration.ofSeconds(2));
        VoterStatus status = Json.decodeValue(reply, VoterStatus.class);
        controllerUrls.applyStatus(status);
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

  private @Nullable Object callWithRetries(
      ControlMethod method, Object[] arguments, Duration retryTimeout) throws IOException {
    long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
    for (long delayMillis = MIN_RETRY_MILLIS;
        ;
        delayMillis = Math.min(MAX_RETRY_MILLIS, 2 * delayMillis)) {
      try {
        return callLeader(method, arguments);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      Polling.sleepMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
    }
  }

  private @Nullable Object callLeader(ControlMethod method, Object[] arguments) throws IOException {
    if (localController != null && localController.isLeader()) {
      return method.invokeMethod(
          localController.getService(method.method().getDeclaringClass()), arguments);
    }
    LeaderCall call = new LeaderCall(client, controllerUrls, method.encodeRequest(arguments));
    return method.decodeResult(method.isHedged() ? call.callHedged() : call.callSequentially());
  }
}
