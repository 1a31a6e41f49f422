package io.raceproof.system.library;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends pairs of identical, concurrent requests to a {@code ScenarioServer}. */
final class RequestPairs {
  static final int FIRST_ID = 1000;

  private final HttpClient client = HttpClient.newHttpClient();
  private final int port;
  private int nextId = FIRST_ID;

  RequestPairs(int port) {
    this.port = port;
  }

  /** Sends one pair to each of {@code scenarios}, with the next id, and expects status 204. */
  void sendPairs(Stream<String> scenarios) {
    int id = nextId++;
    List<CompletableFuture<HttpResponse<Void>>> responses =
        scenarios
            .map(scenario -> URI.create("http://127.0.0.1:" + port + "/" + scenario + "/" + id))
            .map(
                uri ->
                    HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build())
            .flatMap(request -> Stream.of(request, request))
            .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
            .toList();
    assertThat(responses).map(response -> response.join().statusCode()).containsOnly(204);
  }
}
