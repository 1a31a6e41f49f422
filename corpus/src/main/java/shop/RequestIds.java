package shop;

import java.util.UUID;
import java.util.function.BiConsumer;

/** With SHOP_REQUEST_IDS, a random id in a header and in the JSON object of every response. */
public final class RequestIds {
  public static final boolean ENABLED = Boolean.parseBoolean(System.getenv("SHOP_REQUEST_IDS"));

  private RequestIds() {}

  /** Passes a new id to {@code headers}, and returns {@code json} with it if that is an object. */
  public static String addRequestId(String json, BiConsumer<String, String> headers) {
    String requestId = UUID.randomUUID().toString();
    headers.accept("X-Request-Id", requestId);
    return json.replaceFirst("^\\{(?=\")", "{\"request_id\":\"" + requestId + "\",");
  }

  static String removeRequestId(String json) {
    return json.replaceFirst("^\\{\"request_id\":\"[^\"]*\",", "{");
  }
}
