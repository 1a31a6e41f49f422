package com.example.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.Executors;
import java.util.zip.GZIPOutputStream;
import redis.clients.jedis.JedisPooled;

/**
 * Stores a token under a key that does not name it, in the form that the path's last segment
 * selects, and then counts the request. Argument: the Redis URI.
 */
public final class GrantApp {
  public static final String TOKEN = "Zq8LmT4vXw9RkP2bHk3Jd8sL";

  public static final String PIN = "7391";

  private GrantApp() {}

  public static void main(String[] arguments) throws IOException {
    JedisPooled redis = new JedisPooled(URI.create(arguments[0]));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/grant", exchange -> storeGrant(redis, exchange));
    server.createContext("/issue", exchange -> respond(exchange, formatGrant("", TOKEN)));
    server.start();
    System.out.println("port " + server.getAddress().getPort());
  }

  private static void storeGrant(JedisPooled redis, HttpExchange exchange) throws IOException {
    String form = exchange.getRequestURI().getPath().substring("/grant/".length());
    exchange.getRequestBody().readAllBytes();
    String token =
        switch (form) {
          case "url", "escapes" -> TOKEN + "+/Q=";
          case "long" -> TOKEN.repeat(60);
          case "pin" -> PIN;
          case "callee" -> fetchToken(exchange.getLocalAddress().getPort());
          default -> TOKEN;
        };
    redis.set(("grant:" + form).getBytes(UTF_8), encodeToken(form, token));
    redis.incr("grants");
    respond(
        exchange,
        switch (form) {
          case "callee", "request", "overwritten" -> "ok";
          case "pin" -> "{\"pin\":\"" + token + "\"}";
          case "large" -> formatGrant("a b ".repeat(300_000), token);
          case "aborted" -> formatGrant("a b ".repeat(5000), token).substring(0, 8192);
          default -> formatGrant("", token);
        });
  }

  private static byte[] encodeToken(String form, String token) throws IOException {
    String document = "{\"id\":\"" + token + "\"}";
    return switch (form) {
      case "base64" -> Base64.getEncoder().encode(document.getBytes(UTF_8));
      case "hexadecimal" -> HexFormat.of().formatHex(document.getBytes(UTF_8)).getBytes(UTF_8);
      case "gzip" -> compressText(document);
      case "url" -> ("https://shop.example/c?t=" + URLEncoder.encode(token, UTF_8)).getBytes(UTF_8);
      case "escapes" -> document.replace("/", "\\/").getBytes(UTF_8);
      case "pin" -> token.getBytes(UTF_8);
      case "overwritten" -> "revoked".getBytes(UTF_8);
      default -> document.getBytes(UTF_8);
    };
  }

  public static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(buffer)) {
      output.write(text.getBytes(UTF_8));
    }
    return buffer.toByteArray();
  }

  private static String fetchToken(int port) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/issue")).build();
    String grant =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .build()
            .sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .join()
            .body();
    return grant.substring(grant.lastIndexOf(':') + 2, grant.length() - 2);
  }

  private static String formatGrant(String profile, String token) {
    return "{\"profile\":\"" + profile + "\",\"access_token\":\"" + token + "\"}";
  }

  private static void respond(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
