package io.raceproof.faulttest.load;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.faulttest.cluster.VirtualNetwork;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.OwnerHistory;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Accepts every post of the cluster's webhook, and records those with a finding. */
public final class WebhookReceiver implements AutoCloseable {
  private static final int PORT = 8070;
  static final String URL = "http://" + VirtualNetwork.CLIENT_ADDRESS + ":" + PORT + "/";

  private final Recorder recorder;
  private final HttpServer server;

  private record PostBody(@Nullable Finding finding) {}

  public WebhookReceiver(Recorder recorder) throws IOException {
    this.recorder = recorder;
    server = HttpServer.create(new InetSocketAddress(VirtualNetwork.CLIENT_ADDRESS, PORT), 0);
    server.setExecutor(task -> new Thread(task, "webhook-receiver").start());
    server.createContext("/", this::handlePost);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handlePost(HttpExchange exchange) throws IOException {
    try (exchange) {
      Finding finding =
          Json.decodeValue(exchange.getRequestBody().readAllBytes(), PostBody.class).finding();
      if (finding != null) {
        recorder.addPost(
            new OwnerHistory.Post(
                Micros.readClock(),
                finding,
                exchange.getRequestHeaders().getFirst("Raceproof-Delivery")));
      }
      exchange.sendResponseHeaders(204, -1);
    }
  }
}
