package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.*;
import java.io.IOException;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/** Serves {@code /FLOW/ID/ACTION}. Only the flows in the variable FLOWS start background work. */
public final class Server {
  interface Handler {
    Object handleRequest(Request request) throws Exception;
  }

  interface Task {
    void runTask(Request request) throws Exception;
  }

  static final Map<String, Handler> HANDLERS = new HashMap<>();
  static final Set<String> FLOWS = Set.of(System.getenv("FLOWS").split(","));
  static final String NEXT_URL = System.getenv("NEXT_URL");
  static final String REFUSED = "refused";

  public static void main(String[] arguments) throws Exception {
    Races.registerFlows();
    Caches.registerFlows();
    Consumers.registerFlows();
    Secrets.registerFlows();
    Transparency.registerFlows();
    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    http.setExecutor(Executors.newCachedThreadPool());
    http.createContext("/", Server::handleExchange);
    http.start();
  }

  static void addRoute(String flow, String action, Handler handler) {
    HANDLERS.put(flow + "/" + action, handler);
  }

  static void addCommand(String flow, String action, Task task) {
    addRoute(
        flow,
        action,
        request -> {
          task.runTask(request);
          return "ok";
        });
  }

  static void runLogged(String flow, Task task) {
    try (Request request = new Request(flow, "0", "")) {
      task.runTask(request);
    } catch (Exception e) {
      e.printStackTrace();
    }
  }

  static void scheduleJob(String flow, Task task) {
    if (task != null && FLOWS.contains(flow)) {
      Executors.newSingleThreadScheduledExecutor()
          .scheduleWithFixedDelay(() -> runLogged(flow, task), 15, 15, TimeUnit.SECONDS);
    }
  }

  static void startThread(String flow, Task task) {
    if (FLOWS.contains(flow)) {
      new Thread(() -> runLogged(flow, task), flow).start();
    }
  }

  /** A hop of a deep checkout stores an audit row, and calls the next service. */
  private static Object forwardRequest(Request request, String action) throws Exception {
    request.executeSql("insert into audit (account, action) values (?, ?)", request.id, action);
    var connection =
        (HttpURLConnection)
            new URL(NEXT_URL + "/" + request.flow + "/" + request.id + "/" + action)
                .openConnection();
    connection.setRequestProperty("Content-Type", "application/json");
    connection.setDoOutput(true);
    connection.getOutputStream().write(request.body.getBytes(UTF_8));
    int status = connection.getResponseCode();
    try (var reply = status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      reply.readAllBytes();
    }
    return status == 200 ? "ok" : REFUSED;
  }

  private static void handleExchange(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String[] segments = exchange.getRequestURI().getPath().substring(1).split("/");
    int status = 200;
    Object result = "ok";
    if (segments.length == 3) {
      try (Request request = new Request(segments[0], segments[1], body)) {
        result =
            NEXT_URL == null
                ? HANDLERS.get(segments[0] + "/" + segments[2]).handleRequest(request)
                : forwardRequest(request, segments[2]);
        status = REFUSED.equals(result) ? 409 : 200;
      } catch (Exception e) {
        e.printStackTrace();
        status = 500;
        result = e.getClass().getSimpleName();
      }
    }
    try (exchange) {
      byte[] bytes =
          ("{\"result\":" + (result instanceof Number ? result : "\"" + result + "\"") + "}")
              .getBytes(UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }
}
