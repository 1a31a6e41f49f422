package io.raceproof.agent.hook.jdkserver;

import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.util.WeakIdentityMap;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * One exchange, which is found through the server's own request and response streams. Thread-safe.
 */
final class ObservedExchange {
  private static final WeakIdentityMap<Object, ObservedExchange> BY_STREAM =
      new WeakIdentityMap<>();

  final ServerExchange exchange;

  // Each stream references the other through the server's exchange.
  private final WeakReference<InputStream> request;
  private final WeakReference<OutputStream> response;

  private ObservedExchange(ServerExchange exchange, InputStream request, OutputStream response) {
    this.exchange = exchange;
    this.request = new WeakReference<>(request);
    this.response = new WeakReference<>(response);
  }

  static ObservedExchange observeStreams(
      ServerExchange exchange, InputStream request, OutputStream response) {
    ObservedExchange observed = new ObservedExchange(exchange, request, response);
    BY_STREAM.put(response, observed);
    if (!exchange.getRequestBody().isComplete()) {
      BY_STREAM.put(request, observed);
    }
    return observed;
  }

  static @Nullable ObservedExchange findByStream(@Nullable Object stream) {
    return stream == null ? null : BY_STREAM.get(stream);
  }

  void finishExchange() {
    exchange.finish();
    removeStream(request.get());
    removeStream(response.get());
  }

  private static void removeStream(@Nullable Object stream) {
    if (stream != null) {
      BY_STREAM.remove(stream);
    }
  }
}
