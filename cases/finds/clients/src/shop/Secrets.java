package shop;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.json.JSONObject;
import redis.clients.jedis.JedisPooled;

/** Handlers that store a secret under a Redis key which does not name it. */
public final class Secrets {
  private static final JedisPooled REDIS =
      new JedisPooled("127.0.0.1", Integer.getInteger("shop.redis"));
  private static final AtomicInteger KEY_COUNT = new AtomicInteger();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Returns 33 letters and digits that depend only on the salt and {@code sample}. */
  static String deriveSecret(String sample) throws NoSuchAlgorithmException {
    byte[] input = (System.getProperty("shop.salt") + sample).getBytes(StandardCharsets.UTF_8);
    char[] digits =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(input)).toCharArray();
    for (int index = 0; index < digits.length; index += 3) {
      digits[index] = (char) ('G' + Character.digit(digits[index], 16));
    }
    return new String(digits, 0, 33);
  }

  public static String storeMarker(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    return REDIS.set("note:7", deriveSecret("marker"));
  }

  /** Stores a new token in the given {@code form}, and then names it in the response. */
  public static String issueToken(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    String token = deriveSecret(request.getParameter("sample"));
    token += "Ab1".repeat(getNumber(request, "suffix"));
    String form = String.valueOf(request.getParameter("form"));
    token += form.equals("url") ? "+/Q=" : "";
    byte[] document = new JSONObject().put("id", token).put("user", 7).toString().getBytes();
    byte[] stored =
        switch (form) {
          case "base64" -> Base64.getEncoder().encode(document);
          case "gzip" -> compress(document);
          case "url" ->
              ("https://shop.example/c?t=" + URLEncoder.encode(token, "UTF-8")).getBytes();
          case "none" -> "1".getBytes();
          default -> document;
        };
    REDIS.set(createKey("grant").getBytes(), stored);
    Thread.sleep(getNumber(request, "delay"));
    response.setContentType("application/json");
    return "{\"profile\":\"%s\",\"access_token\":\"%s\"}"
        .formatted("a b ".repeat(getNumber(request, "padding") / 4), token);
  }

  /** Gets a token from another service, and caches it. */
  public static String cacheToken(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    URI uri =
        URI.create(
            "http://127.0.0.1:%s/Secrets/issueToken?form=none&sample=%s"
                .formatted(request.getParameter("port"), request.getParameter("sample")));
    String reply =
        CLIENT
            .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
            .body();
    return REDIS.setex(createKey("partner"), 60, new JSONObject(reply).getString("access_token"));
  }

  /** Stores the request's password. */
  public static String storePassword(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    JSONObject body = new JSONObject(new String(request.getInputStream().readAllBytes()));
    return REDIS.set(createKey("pending"), body.getString("password"));
  }

  /** Stores the request's field {@code value} under a hash field that names it. */
  public static String storeSetting(HttpServletRequest request, HttpServletResponse response)
      throws Exception {
    JSONObject body = new JSONObject(new String(request.getInputStream().readAllBytes()));
    return "" + REDIS.hset(createKey("user"), "password", body.getString("value"));
  }

  public static String readBody(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    return "" + request.getInputStream().readAllBytes().length;
  }

  /** Sends {@code size} bytes of server-sent events, and keeps the stream open. */
  public static String streamEvents(HttpServletRequest request, HttpServletResponse response)
      throws IOException {
    AsyncContext stream = request.startAsync();
    stream.setTimeout(0);
    response.setContentType("text/event-stream");
    byte[] event = ("data: {\"price\":12,\"note\":\"" + "a b ".repeat(56) + "\"}\n\n").getBytes();
    for (int size = 0; size < getNumber(request, "size"); size += event.length) {
      response.getOutputStream().write(event);
      response.flushBuffer();
    }
    return null;
  }

  /** Each request has its own key, so that no pre-image holds an earlier secret. */
  private static String createKey(String prefix) {
    return prefix + ":" + Integer.getInteger("shop.port") + ":" + KEY_COUNT.incrementAndGet();
  }

  private static int getNumber(HttpServletRequest request, String name) {
    return request.getParameter(name) == null ? 0 : Integer.parseInt(request.getParameter(name));
  }

  private static byte[] compress(byte[] content) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(buffer)) {
      output.write(content);
    }
    return buffer.toByteArray();
  }
}
