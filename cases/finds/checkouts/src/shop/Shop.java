package shop;

import com.sun.net.httpserver.*;
import java.net.*;
import java.net.http.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.json.JSONObject;
import redis.clients.jedis.*;

/** Serves /FLOW/ACTION/ID by the method ACTION of the class FLOW. FLOWS lists the classes. */
public class Shop {
  static final String SERVICE = System.getenv("SERVICE");
  static final boolean CONTROL = Boolean.parseBoolean(System.getenv("CONTROL"));
  static final JedisPooled REDIS = new JedisPooled("127.0.0.1", getPort("REDIS"));
  static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final Map<String, Object> FLOWS = new HashMap<>();

  record Request(String flow, String action, String id, JSONObject body, Headers headers) {
    long getAmount() {
      return body.getLong("amount");
    }
  }

  record Reply(int status, String body) {}

  interface Task {
    void run() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    for (String name :
        (System.getenv("FLOWS") + (SERVICE.equals("gateway") ? ",TokenBucket" : "")).split(","))
      FLOWS.put(
          name.toLowerCase(), Class.forName("shop." + name).getDeclaredConstructor().newInstance());
    if (SERVICE.equals("ledger")) Grpc.serveForever();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", getPort(SERVICE)), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          String[] segments = exchange.getRequestURI().getPath().split("/");
          String text = new String(exchange.getRequestBody().readAllBytes());
          Reply reply =
              segments.length < 4
                  ? createReply(200, "up")
                  : dispatchRequest(
                      new Request(
                          segments[1],
                          segments[2],
                          segments[3],
                          new JSONObject(text.isEmpty() ? "{}" : text),
                          exchange.getRequestHeaders()));
          exchange.getResponseHeaders().set("Content-Type", "application/json");
          exchange.sendResponseHeaders(reply.status(), reply.body().getBytes().length);
          exchange.getResponseBody().write(reply.body().getBytes());
          exchange.close();
        });
    server.start();
  }

  static Reply dispatchRequest(Request request) {
    try {
      Object flow = FLOWS.get(request.flow());
      return (Reply)
          flow.getClass().getDeclaredMethod(request.action(), Request.class).invoke(flow, request);
    } catch (ReflectiveOperationException failure) {
      failure.printStackTrace();
      return createReply(500, "error");
    }
  }

  static int getPort(String name) {
    return Integer.parseInt(System.getenv(name.toUpperCase() + "_PORT"));
  }

  static Reply createReply(int status, Object result) {
    return new Reply(status, new JSONObject().put("result", result).toString());
  }

  static void sleepFor(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static Reply sendRequest(
      String service, String path, Object body, long timeoutMillis, String... headers)
      throws Exception {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getPort(service) + path))
            .timeout(Duration.ofMillis(timeoutMillis))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    HttpResponse<String> response =
        CLIENT.send(
            (headers.length == 0 ? builder : builder.headers(headers)).build(),
            HttpResponse.BodyHandlers.ofString());
    return new Reply(response.statusCode(), response.body());
  }

  static Reply callService(String service, String action, Request request) throws Exception {
    return sendRequest(
        service, "/" + request.flow() + "/" + action + "/" + request.id(), request.body(), 30_000);
  }

  static String postCharge(String order, long amount, String... headers) throws Exception {
    return new JSONObject(
            sendRequest(
                    "provider",
                    "/v1/charges",
                    new JSONObject().put("order", order).put("amount", amount),
                    30_000,
                    headers)
                .body())
        .getString("id");
  }

  static void scheduleJob(long periodMillis, Task task) {
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (Exception failure) {
                failure.printStackTrace();
              }
            },
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
  }
}
