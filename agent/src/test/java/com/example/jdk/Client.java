package com.example.jdk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import okhttp3.Call;
import okhttp3.Callback;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.springframework.core.NestedExceptionUtils;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.reactive.ReactorClientHttpConnector;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** The same POST through each supported client API. */
public enum Client {
  JDK_STRING,
  JDK_STREAM,
  URL_CONNECTION,
  APACHE_4,
  APACHE_5,
  WEB_CLIENT,
  OKHTTP,
  OKHTTP_ENQUEUE;

  /** Returns the status, a space and the body. A URL that ends in "hang" gets a short timeout. */
  String post(String url, String body) throws IOException {
    int timeoutMillis = url.endsWith("hang") ? 300 : 120_000;
    try {
      return switch (this) {
        case JDK_STRING, JDK_STREAM -> postWithJdk(url, body, timeoutMillis);
        case URL_CONNECTION -> postWithUrlConnection(url, body, timeoutMillis);
        case APACHE_4 -> postWithApache4(url, body, timeoutMillis);
        case APACHE_5 -> postWithApache5(url, body, timeoutMillis);
        case WEB_CLIENT -> postWithWebClient(url, body, timeoutMillis);
        case OKHTTP, OKHTTP_ENQUEUE -> postWithOkHttp(url, body, timeoutMillis);
      };
    } catch (InterruptedException | ExecutionException failure) {
      throw new IOException(failure);
    }
  }

  static String readText(InputStream body) throws IOException {
    try (body) {
      if (body.markSupported()) {
        // Spring's message converters test for an empty body like this.
        body.mark(1);
        var unused = body.read();
        body.reset();
      }
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private String postWithJdk(String url, String body, int timeoutMillis)
      throws IOException, InterruptedException {
    HttpClient client = HttpClient.newHttpClient();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(Duration.ofMillis(timeoutMillis))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    if (this == JDK_STRING) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
    HttpResponse<InputStream> response =
        client.send(request, HttpResponse.BodyHandlers.ofInputStream());
    return response.statusCode() + " " + readText(response.body());
  }

  private static String postWithUrlConnection(String url, String body, int timeoutMillis)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setReadTimeout(timeoutMillis);
    connection.setDoOutput(true);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(body.getBytes(StandardCharsets.UTF_8));
    }
    int status = connection.getResponseCode();
    return status
        + " "
        + readText(status < 400 ? connection.getInputStream() : connection.getErrorStream());
  }

  private static String postWithApache4(String url, String body, int timeoutMillis)
      throws IOException {
    var request = new org.apache.http.client.methods.HttpPost(url);
    request.setConfig(
        org.apache.http.client.config.RequestConfig.custom()
            .setSocketTimeout(timeoutMillis)
            .build());
    request.setEntity(new org.apache.http.entity.StringEntity(body));
    try (var client = org.apache.http.impl.client.HttpClients.createDefault();
        var response = client.execute(request)) {
      return response.getStatusLine().getStatusCode()
          + " "
          + readText(response.getEntity().getContent());
    }
  }

  private static String postWithApache5(String url, String body, int timeoutMillis)
      throws IOException {
    HttpPost request = new HttpPost(url);
    request.setConfig(
        RequestConfig.custom().setResponseTimeout(timeoutMillis, TimeUnit.MILLISECONDS).build());
    request.setEntity(new StringEntity(body));
    try (var client = HttpClients.createDefault()) {
      return client.execute(
          request,
          response -> response.getCode() + " " + readText(response.getEntity().getContent()));
    }
  }

  private static String postWithWebClient(String url, String body, int timeoutMillis)
      throws IOException {
    var client =
        reactor.netty.http.client.HttpClient.create()
            .responseTimeout(Duration.ofMillis(timeoutMillis));
    try {
      ResponseEntity<String> response =
          WebClient.builder()
              .clientConnector(new ReactorClientHttpConnector(client))
              .build()
              .post()
              .uri(url)
              .bodyValue(body)
              .retrieve()
              .onRawStatus(status -> status >= 400, unused -> Mono.empty())
              .toEntity(String.class)
              .timeout(Duration.ofMinutes(2))
              .block();
      // No status accessor is binary compatible from Spring 5 to 7.
      return response.toString().substring(1, 5) + response.getBody();
    } catch (RuntimeException failure) {
      throw new IOException(NestedExceptionUtils.getMostSpecificCause(failure));
    }
  }

  private String postWithOkHttp(String url, String body, int timeoutMillis)
      throws IOException, InterruptedException, ExecutionException {
    Call call =
        new OkHttpClient()
            .newBuilder()
            .readTimeout(Duration.ofMillis(timeoutMillis))
            .build()
            .newCall(
                new Request.Builder()
                    .url(url)
                    .post(RequestBody.create(MediaType.get("text/plain"), body))
                    .build());
    if (this == OKHTTP) {
      return describeResponse(call.execute());
    }
    CompletableFuture<String> outcome = new CompletableFuture<>();
    call.enqueue(
        new Callback() {
          @Override
          public void onFailure(Call failedCall, IOException failure) {
            outcome.completeExceptionally(failure);
          }

          @Override
          public void onResponse(Call answeredCall, Response response) throws IOException {
            outcome.complete(describeResponse(response));
          }
        });
    return outcome.get();
  }

  private static String describeResponse(Response response) throws IOException {
    return response.code() + " " + response.body().string();
  }
}
