package com.example.safety;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Many, large and long HTTP exchanges, with the service on both ends. */
final class HttpCases {
  static final List<Case> ALL =
      List.of(
          new Case("event-streams", 500, HttpCases::openEventStreams),
          new Case("incompressible-bodies", 200, HttpCases::postRandomBodies),
          new Case("large-upload", 200, HttpCases::uploadMebibytes),
          new Case("distinct-paths", 2000, HttpCases::requestDistinctPaths),
          new Case("large-headers", 200, HttpCases::sendLargeHeaders),
          new Case("many-downloads", 1000, HttpCases::downloadInOneRequest),
          new Case("server-stream-types", 1, HttpCases::inspectServerStreams));

  private static final int STREAM_BYTES = 600_000;
  private static final List<HttpExchange> OPEN_STREAMS = new CopyOnWriteArrayList<>();

  private HttpCases() {}

  private static Object openEventStreams(Environment environment, int size) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int index = 0; index < size; index++) {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), environment.httpPort);
        sockets.add(socket);
        socket
            .getOutputStream()
            .write("GET /events HTTP/1.1\r\nHost: test\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        socket.getInputStream().skipNBytes(STREAM_BYTES);
      }
      environment.measureHeap();
      return sockets.size();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
      OPEN_STREAMS.forEach(HttpExchange::close);
      OPEN_STREAMS.clear();
    }
  }

  private static Object postRandomBodies(Environment environment, int size) throws Exception {
    Random random = new Random(1);
    byte[] body = new byte[300_000];
    long byteCount = 0;
    for (int index = 0; index < size; index++) {
      random.nextBytes(body);
      byteCount +=
          sendRequest(
              environment,
              HttpRequest.newBuilder(environment.getUri("/count"))
                  .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
    }
    return byteCount;
  }

  private static Object uploadMebibytes(Environment environment, int size) throws Exception {
    return sendRequest(
        environment,
        HttpRequest.newBuilder(environment.getUri("/count"))
            .POST(
                HttpRequest.BodyPublishers.ofByteArrays(
                    Collections.nCopies(size * 16, new byte[1 << 16]))));
  }

  private static Object requestDistinctPaths(Environment environment, int size) throws Exception {
    Random random = new Random(1);
    long count = 0;
    for (int index = 0; index < size; index++) {
      String path =
          random
              .ints(4, 'g', 'z')
              .mapToObj(letter -> Character.toString(letter).repeat(2000))
              .collect(Collectors.joining("/", "/count/", ""));
      count += 1 + sendRequest(environment, HttpRequest.newBuilder(environment.getUri(path)));
    }
    return count;
  }

  private static Object sendLargeHeaders(Environment environment, int size) throws Exception {
    long count = 0;
    for (int index = 0; index < size; index++) {
      count +=
          1
              + sendRequest(
                  environment,
                  HttpRequest.newBuilder(environment.getUri("/count"))
                      .header("x-filter", "v".repeat(100_000)));
    }
    return count;
  }

  private static Object downloadInOneRequest(Environment environment, int size) throws Exception {
    long byteCount = 0;
    for (int index = 0; index < size; index++) {
      try (InputStream body = environment.getUri("/download").toURL().openStream()) {
        byteCount += body.transferTo(OutputStream.nullOutputStream());
      }
    }
    environment.measureHeap();
    return byteCount;
  }

  private static Object inspectServerStreams(Environment environment, int size) throws Exception {
    return environment
        .client
        .send(
            HttpRequest.newBuilder(environment.getUri("/types")).build(),
            HttpResponse.BodyHandlers.ofString())
        .body();
  }

  static void addEndpoints(HttpServer server) {
    server.createContext("/events", HttpCases::sendEvents);
    server.createContext("/download", HttpCases::sendDownload);
    server.createContext(
        "/count",
        exchange ->
            SafetyService.sendText(
                exchange,
                "" + exchange.getRequestBody().transferTo(OutputStream.nullOutputStream())));
    server.createContext(
        "/types",
        exchange ->
            SafetyService.sendText(
                exchange,
                exchange.getRequestBody().getClass()
                    + " "
                    + exchange.getResponseBody().getClass()));
  }

  private static void sendEvents(HttpExchange exchange) throws IOException {
    OPEN_STREAMS.add(exchange);
    exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
    exchange.sendResponseHeaders(200, 0);
    byte[] event = ("data: " + "x".repeat(8000) + "\n\n").getBytes(StandardCharsets.UTF_8);
    for (int sentBytes = 0; sentBytes < STREAM_BYTES; sentBytes += event.length) {
      exchange.getResponseBody().write(event);
    }
    exchange.getResponseBody().flush();
  }

  /** The header makes the caller record the body, as it does for a third party's response. */
  private static void sendDownload(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    exchange.getResponseHeaders().set("raceproof-bodies", "caller");
    SafetyService.sendText(exchange, "x".repeat(200_000));
  }

  private static long sendRequest(Environment environment, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return Long.parseLong(
        environment.client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
