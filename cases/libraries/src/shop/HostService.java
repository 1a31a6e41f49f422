package shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/** Runs /run/CLASS.METHOD, a static method that takes the query parameters and the body. */
public class HostService {
  public static void main(String[] arguments) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.getInteger("shop.port")), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext(
        "/",
        exchange -> {
          Object result = "ok";
          String path = exchange.getRequestURI().getPath(),
              query = exchange.getRequestURI().getRawQuery();
          if (path.startsWith("/run/"))
            try {
              Map<String, String> parameters = new HashMap<>();
              if (query != null && !query.isEmpty())
                for (String pair : query.split("&"))
                  parameters.put(
                      pair.split("=", 2)[0], URLDecoder.decode(pair.split("=", 2)[1], UTF_8));
              String[] name = path.substring(5).split("\\.");
              result =
                  Class.forName("shop." + name[0])
                      .getMethod(name[1], Map.class, byte[].class)
                      .invoke(null, parameters, exchange.getRequestBody().readAllBytes());
            } catch (Throwable failure) {
              failure.printStackTrace();
              result = "failed: " + (failure.getCause() == null ? failure : failure.getCause());
            }
          byte[] body =
              result instanceof byte[] bytes ? bytes : String.valueOf(result).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
  }

  public static Object measureHeap(Map<String, String> parameters, byte[] body) {
    System.gc();
    System.gc();
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
  }
}
