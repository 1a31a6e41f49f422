package com.example.scenario;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Serves {@code POST /SCENARIO/ID}, which runs one scenario on the key {@code SCENARIO:ID}. */
public final class ScenarioServer {
  public interface Handler {
    void runScenario(String scenario, String key) throws Exception;
  }

  /** Makes the response 409. */
  public static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private ScenarioServer() {}

  public static void startServer(int port, Handler handler) throws IOException {
    startServer(port, Executors.newFixedThreadPool(32), handler);
  }

  public static void startServer(int port, Executor executor, Handler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String[] path = exchange.getRequestURI().getPath().split("/", -1);
            int status = 204;
            try {
              handler.runScenario(path[1], path[1] + ":" + path[2]);
            } catch (Refusal refusal) {
              status = 409;
            }
            exchange.sendResponseHeaders(status, -1);
          } catch (Exception e) {
            System.getLogger("scenarios").log(System.Logger.Level.ERROR, "the scenario failed", e);
            throw new IOException(e);
          }
        });
    server.setExecutor(executor);
    server.start();
  }
}
