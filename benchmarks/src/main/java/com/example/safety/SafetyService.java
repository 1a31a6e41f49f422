package com.example.safety;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/**
 * Runs one {@link Case} for each request to {@code /case/NAME?SIZE}. Its arguments are its own
 * port, Redis's port, and the URLs of PostgreSQL and MariaDB.
 */
public final class SafetyService {
  private SafetyService() {}

  public static void main(String[] arguments) throws IOException {
    Environment environment =
        new Environment(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            List.of(arguments[2], arguments[3]));
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), environment.httpPort), 1024);
    for (Case workload : Case.listCases()) {
      server.createContext(
          "/case/" + workload.name() + "/",
          exchange ->
              sendText(
                  exchange,
                  runCase(
                      workload,
                      environment,
                      Integer.parseInt(exchange.getRequestURI().getQuery()))));
    }
    server.createContext(
        "/heap",
        exchange -> {
          environment.measureHeap();
          sendText(exchange, "" + environment.takePeakHeapBytes());
        });
    HttpCases.addEndpoints(server);
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  static void sendText(HttpExchange exchange, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  /** Returns the CPU nanoseconds of all Java threads, a space, and the case's result. */
  private static String runCase(Case workload, Environment environment, int size) {
    Map<Long, Long> startNanos = readCpuNanos();
    Object result;
    try {
      result = workload.body().runCase(environment, size);
    } catch (Exception | Error failure) {
      result = "FAILED " + failure;
    }
    long cpuNanos =
        readCpuNanos().entrySet().stream()
            .mapToLong(
                thread ->
                    Math.max(0, thread.getValue() - startNanos.getOrDefault(thread.getKey(), 0L)))
            .sum();
    return cpuNanos + " " + result;
  }

  private static Map<Long, Long> readCpuNanos() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds())
        .boxed()
        .collect(Collectors.toMap(id -> id, threads::getThreadCpuTime));
  }
}
