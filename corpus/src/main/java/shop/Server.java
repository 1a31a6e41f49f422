package shop;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Serves the endpoints and runs the jobs of the service that the first argument names. */
public final class Server {
  private Server() {}

  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Service service = Service.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    Context.DATABASE.getConnection().close();
    HttpServer server = Http.createServer(service.getPort());
    var scheduler = Executors.newScheduledThreadPool(4);
    for (Flow flow : Catalog.loadFlows()) {
      flow.endpoints.forEach(
          (operation, endpoint) -> {
            if (endpoint.service() == service) {
              server.createContext(
                  flow.getPath(operation), exchange -> handleRequest(flow, endpoint, exchange));
            }
          });
      for (Flow.Job job : flow.jobs) {
        if (job.service() == service && isSelected(flow)) {
          scheduler.scheduleWithFixedDelay(
              () -> runJob(flow, job), 500, 500, TimeUnit.MILLISECONDS);
        }
      }
    }
    server.start();
  }

  /**
   * SHOP_FLOWS has the comma-separated names of the flows that get traffic, or is empty for all.
   */
  private static boolean isSelected(Flow flow) {
    String names = System.getenv().getOrDefault("SHOP_FLOWS", "");
    return names.isEmpty() || List.of(names.split(",")).contains(flow.name);
  }

  private static void runJob(Flow flow, Flow.Job job) {
    try {
      job.action().run(new Context(flow, new Context.Input(0, "system", 0)));
    } catch (Exception e) {
      e.printStackTrace();
    }
  }

  private static void handleRequest(Flow flow, Flow.Endpoint endpoint, HttpExchange exchange)
      throws IOException {
    try {
      String path = exchange.getRequestURI().getPath();
      Context.Input input =
          endpoint.readsBody()
              ? Http.readBody(exchange, Context.Input.class)
              : new Context.Input(
                  Ids.parseId(path.substring(path.lastIndexOf('/') + 1)), "guest", 0);
      Object result = endpoint.handler().handle(new Context(flow, input));
      if (result instanceof Reply reply) {
        Http.sendResponse(exchange, reply.status(), reply.toEnvelope());
      } else {
        Http.sendResponse(exchange, 200, Collections.singletonMap("result", result));
      }
    } catch (Context.RejectedException e) {
      Http.sendResponse(exchange, e.status, Map.of("error", e.getMessage()));
    } catch (Exception e) {
      e.printStackTrace();
      Http.sendResponse(exchange, 500, Map.of("error", e.toString()));
    }
  }
}
