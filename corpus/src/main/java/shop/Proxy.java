package shop;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Forwards each request and its response unchanged. Arguments: all|content for the headers to
 * forward, its own port, and the next proxy's port. The last proxy has no third argument: it sends
 * {@code /SERVICE/PATH} to that service as {@code /PATH}.
 */
public final class Proxy {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "date", "host", "transfer-encoding");
  private static final Set<String> CONTENT_HEADERS = Set.of("content-type", "x-request-id");

  private final boolean forwardsAllHeaders;
  private final String nextPort;

  private Proxy(boolean forwardsAllHeaders, String nextPort) {
    this.forwardsAllHeaders = forwardsAllHeaders;
    this.nextPort = nextPort;
  }

  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    Proxy proxy = new Proxy(arguments[0].equals("all"), arguments.length > 2 ? arguments[2] : null);
    HttpServer server = Http.createServer(Integer.parseInt(arguments[1]));
    server.createContext("/", proxy::forwardRequest);
    server.start();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    HttpRequest.Builder request = HttpRequest.newBuilder(getTarget(exchange.getRequestURI()));
    if (exchange.getRequestMethod().equals("POST")) {
      request.POST(HttpRequest.BodyPublishers.ofByteArray(body));
    }
    copyHeaders(exchange.getRequestHeaders(), request::header);
    try (exchange) {
      var response = Http.CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(response.statusCode(), response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private URI getTarget(URI source) {
    if (nextPort != null) {
      return URI.create("http://127.0.0.1:" + nextPort + source);
    }
    String[] segments = source.toString().split("/", 3);
    Service service = Service.valueOf(segments[1].toUpperCase(Locale.ROOT));
    return URI.create("http://127.0.0.1:" + service.getPort() + "/" + segments[2]);
  }

  private void copyHeaders(Map<String, List<String>> headers, BiConsumer<String, String> target) {
    headers.forEach(
        (name, values) -> {
          String lowerCaseName = name.toLowerCase(Locale.ROOT);
          if (forwardsAllHeaders
              ? !CONNECTION_HEADERS.contains(lowerCaseName)
              : CONTENT_HEADERS.contains(lowerCaseName)) {
            values.forEach(value -> target.accept(name, value));
          }
        });
  }
}
