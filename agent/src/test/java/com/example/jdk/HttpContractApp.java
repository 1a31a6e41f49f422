package com.example.jdk;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;

/** Implements the server contract on the JDK's server, and sends calls through each client. */
public final class HttpContractApp {
  private static final ExecutorService POOL = Executors.newCachedThreadPool();

  private HttpContractApp() {}

  public static void main(String[] arguments) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String markUrl = "http://127.0.0.1:" + server.getAddress().getPort() + "/mark";
    server.createContext("/mark", exchange -> respond(exchange, 200, "marked"));
    server
        .createContext("/orders/", exchange -> respond(exchange, 201, "echo " + readBody(exchange)))
        .getFilters()
        .add(
            Filter.beforeHandler(
                "header", exchange -> exchange.getResponseHeaders().set("X-Shop", "woodvale")));
    server.createContext(
        "/ignore-body",
        exchange -> {
          exchange.setStreams(null, new BufferedOutputStream(exchange.getResponseBody()));
          respond(exchange, 200, "ignored");
        });
    server.createContext(
        "/after-response",
        exchange -> {
          respond(exchange, 200, "early");
          Client.URL_CONNECTION.post(markUrl, "");
        });
    server.createContext(
        "/async",
        exchange ->
            POOL.execute(
                () -> {
                  try {
                    Client.URL_CONNECTION.post(markUrl, "");
                    respond(exchange, 200, "late");
                  } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                  }
                }));
    server.createContext("/accept-unread", exchange -> respond(exchange, 200, "accepted"));
    server.createContext("/reject-unread", exchange -> respond(exchange, 500, "rejected"));
    server.createContext("/call", HttpContractApp::sendCall);
    server.createContext(
        "/exit",
        exchange -> {
          respond(exchange, 200, "exiting");
          Runtime.getRuntime()
              .addShutdownHook(
                  new Thread(
                      new FutureTask<>(
                          () -> {
                            Thread.sleep(500);
                            return Client.URL_CONNECTION.post(markUrl, "");
                          })));
          System.exit(0);
        });
    server.setExecutor(POOL);
    server.start();
    System.out.println("port " + server.getAddress().getPort());
  }

  /**
   * Posts the request's body to the URL in {@code X-Url}, through the client in {@code X-Client}.
   */
  private static void sendCall(HttpExchange exchange) throws IOException {
    Client client = Client.valueOf(exchange.getRequestHeaders().getFirst("X-Client"));
    String outcome;
    try {
      outcome = client.post(exchange.getRequestHeaders().getFirst("X-Url"), readBody(exchange));
    } catch (IOException failure) {
      outcome = failure.toString();
    }
    respond(exchange, 200, outcome);
  }

  private static String readBody(HttpExchange exchange) throws IOException {
    return Client.readText(exchange.getRequestBody());
  }

  private static void respond(HttpExchange exchange, int status, String body) throws IOException {
    byte[] content = body.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, content.length);
    try (OutputStream output = exchange.getResponseBody()) {
      output.write(content);
    }
  }
}
