package com.example.safety;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import okhttp3.FormBody;
import okhttp3.MultipartBody;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.Response;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.classic.HttpClients;

/** The types and identities of the objects that HTTP clients return. */
final class HttpClientCases {
  static final List<Case> ALL =
      List.of(
          new Case("url-connection-types", 1, HttpClientCases::inspectUrlConnection),
          new Case("jdk-client-types", 1, HttpClientCases::inspectJdkClient),
          new Case("apache-4-types", 1, HttpClientCases::inspectApache4),
          new Case("apache-5-types", 1, HttpClientCases::inspectApache5),
          new Case("okhttp-types", 1, HttpClientCases::inspectOkHttp));

  private HttpClientCases() {}

  private static Object inspectUrlConnection(Environment environment, int size) throws Exception {
    HttpURLConnection connection =
        (HttpURLConnection) environment.getUri("/download").toURL().openConnection();
    connection.setDoOutput(true);
    OutputStream output = connection.getOutputStream();
    boolean sameOutput = output == connection.getOutputStream();
    output.write(1);
    try (InputStream input = connection.getInputStream()) {
      return List.of(
          output.getClass(),
          sameOutput,
          input == connection.getInputStream(),
          describeStream(input));
    }
  }

  private static Object inspectJdkClient(Environment environment, int size) throws Exception {
    HttpRequest.BodyPublisher publisher = HttpRequest.BodyPublishers.ofString("body");
    var future =
        environment.client.sendAsync(
            HttpRequest.newBuilder(environment.getUri("/download")).POST(publisher).build(),
            HttpResponse.BodyHandlers.ofInputStream());
    HttpRequest sent = future.get().request();
    return List.of(
        future.getClass(),
        sent.getClass(),
        sent.bodyPublisher().orElseThrow() == publisher,
        describeStream(future.get().body()));
  }

  private static Object inspectApache4(Environment environment, int size) throws Exception {
    try (var client = org.apache.http.impl.client.HttpClients.createDefault()) {
      return client.execute(
          new org.apache.http.client.methods.HttpGet(environment.getUri("/download")),
          response ->
              response.getEntity().getClass() + describeStream(response.getEntity().getContent()));
    }
  }

  private static Object inspectApache5(Environment environment, int size) throws Exception {
    try (var client = HttpClients.createDefault()) {
      return client.execute(
          new HttpGet(environment.getUri("/download")),
          response ->
              response.getEntity().getClass() + describeStream(response.getEntity().getContent()));
    }
  }

  private static Object inspectOkHttp(Environment environment, int size) throws Exception {
    List<Object> observed = new ArrayList<>();
    OkHttpClient client =
        new OkHttpClient.Builder()
            .addNetworkInterceptor(
                chain -> {
                  Response response = chain.proceed(chain.request());
                  observed.add(Objects.requireNonNull(chain.request().body()).getClass());
                  observed.add(Objects.requireNonNull(response.request().body()).getClass());
                  return response;
                })
            .build();
    Request request =
        new Request.Builder()
            .url(environment.getUri("/download").toURL())
            .post(new FormBody.Builder().add("sku", "1").build())
            .build();
    MultipartBody parts = new MultipartBody.Builder().addFormDataPart("sku", "1").build();
    client.newCall(request.newBuilder().post(parts).build()).execute().close();
    try (var body = Objects.requireNonNull(client.newCall(request).execute().body())) {
      return List.of(
          observed,
          client.interceptors(),
          client.networkInterceptors().size(),
          body.getClass(),
          describeStream(body.byteStream()));
    }
  }

  private static String describeStream(InputStream body) throws IOException {
    return " " + body.getClass() + " " + body.markSupported() + " " + body.readAllBytes().length;
  }
}
