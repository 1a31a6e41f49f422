package com.example.safety;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import okhttp3.Headers;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.Response;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import reactor.netty.http.client.HttpClient;

/** Calls whose headers are near Tomcat's default limits, through each HTTP client. */
final class HeaderLimitCases {
  private static final int MAX_HEAD_BYTES = 8192;
  private static final int MAX_FIELD_COUNT = 100;

  static final List<Case> ALL =
      List.of(
          createCase("jdk-client-header-limit", HeaderLimitCases::callJdkClient),
          createCase("url-connection-header-limit", HeaderLimitCases::callUrlConnection),
          createCase("apache-4-header-limit", HeaderLimitCases::callApache4),
          createCase("apache-5-header-limit", HeaderLimitCases::callApache5),
          createCase("okhttp-header-limit", HeaderLimitCases::callOkHttp),
          createCase("reactor-header-limit", HeaderLimitCases::callReactorNetty));

  private interface Client {
    int getStatus(Environment environment, URI uri, Map<String, String> headers) throws Exception;
  }

  private HeaderLimitCases() {}

  private static Case createCase(String name, Client client) {
    return new Case(name, 1, (environment, size) -> listStatuses(environment, client));
  }

  private static Object listStatuses(Environment environment, Client client) throws Exception {
    List<Map<String, String>> samples = new ArrayList<>();
    for (int length = 7900; length < MAX_HEAD_BYTES; length += 25) {
      samples.add(Map.of("x-forwarded", "a".repeat(length)));
    }
    Map<String, String> fields = new HashMap<>();
    while (fields.size() < MAX_FIELD_COUNT) {
      fields.put("x-" + fields.size(), "1");
      if (fields.size() > 88) {
        samples.add(Map.copyOf(fields));
      }
    }
    List<Integer> statuses = new ArrayList<>();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("http://127.0.0.1:" + server.getLocalPort() + "/");
      for (Map<String, String> sample : samples) {
        Future<?> answer = environment.pool.submit(() -> answerRequest(server));
        statuses.add(client.getStatus(environment, uri, sample));
        answer.get();
      }
    }
    return statuses;
  }

  /** Omits the Host header from the size, because the port's digits vary. */
  private static int answerRequest(ServerSocket server) throws IOException {
    try (Socket socket = server.accept()) {
      List<String> lines =
          new BufferedReader(
                  new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
              .lines()
              .takeWhile(line -> !line.isEmpty())
              .toList();
      int headBytes =
          lines.stream()
              .filter(line -> !line.matches("(?i)host:.*"))
              .mapToInt(line -> line.length() + 2)
              .sum();
      int status = headBytes > MAX_HEAD_BYTES || lines.size() - 1 > MAX_FIELD_COUNT ? 400 : 200;
      socket
          .getOutputStream()
          .write(
              ("HTTP/1.1 " + status + " X\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
                  .getBytes(StandardCharsets.US_ASCII));
      return status;
    }
  }

  private static int callJdkClient(Environment environment, URI uri, Map<String, String> headers)
      throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    headers.forEach(request::header);
    return environment
        .client
        .send(request.build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private static int callUrlConnection(
      Environment environment, URI uri, Map<String, String> headers) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    headers.forEach(connection::setRequestProperty);
    return connection.getResponseCode();
  }

  private static int callApache4(Environment environment, URI uri, Map<String, String> headers)
      throws IOException {
    var request = new org.apache.http.client.methods.HttpGet(uri);
    headers.forEach(request::addHeader);
    try (var client = org.apache.http.impl.client.HttpClients.createDefault()) {
      return client.execute(request, response -> response.getStatusLine().getStatusCode());
    }
  }

  private static int callApache5(Environment environment, URI uri, Map<String, String> headers)
      throws IOException {
    HttpGet request = new HttpGet(uri);
    headers.forEach(request::addHeader);
    try (var client = HttpClients.createDefault()) {
      return client.execute(request, response -> response.getCode());
    }
  }

  private static int callOkHttp(Environment environment, URI uri, Map<String, String> headers)
      throws IOException {
    Request request = new Request.Builder().url(uri.toURL()).headers(Headers.of(headers)).build();
    try (Response response = new OkHttpClient().newCall(request).execute()) {
      return response.code();
    }
  }

  private static int callReactorNetty(
      Environment environment, URI uri, Map<String, String> headers) {
    return Objects.requireNonNull(
            HttpClient.newConnection()
                .headers(fields -> headers.forEach(fields::add))
                .get()
                .uri(uri)
                .response()
                .block())
        .status()
        .code();
  }
}
