package backend;

import reactor.netty.http.server.HttpServer;

/** A third party behind the gateway. It answers each request with the length of its body. */
public final class Backend {
  public static void main(String[] arguments) {
    HttpServer.create()
        .host("127.0.0.1")
        .port(Integer.parseInt(System.getenv("SHOP_PORT")))
        .handle(
            (request, response) ->
                response.sendString(
                    request
                        .receive()
                        .map(chunk -> (long) chunk.readableBytes())
                        .reduce(0L, Long::sum)
                        .map(String::valueOf)))
        .bindNow()
        .onDispose()
        .block();
  }
}
