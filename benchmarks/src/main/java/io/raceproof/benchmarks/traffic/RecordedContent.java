package io.raceproof.benchmarks.traffic;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.List;
import java.util.UUID;

/** Creates operations with the sizes and the entropy of those in the test fleet's checkouts. */
final class RecordedContent {
  private static final int MAX_LINE_COUNT = 11;
  private static final List<String> TAGS =
      List.of("standard", "express", "gift-wrap", "warehouse", "returnable", "fragile");
  private static final List<HttpHeader> JSON_HEADERS =
      List.of(new HttpHeader("content-type", "application/json"));
  private static final List<HttpHeader> ENTRY_HEADERS =
      List.of(
          new HttpHeader("accept", "text/html, image/gif, image/jpeg, */*; q=0.2"),
          new HttpHeader("host", "shop.internal:8080"),
          new HttpHeader("user-agent", "Java/17.0.15"),
          JSON_HEADERS.get(0));
  private static final Bytes CALL_RESPONSE =
      new RecordedResponse(200, JSON_HEADERS, HttpBody.AT_CALLEE).encode();
  private static final String HINTS_HEAD = "*6\r\n$0\r\n\r\n*0\r\n";
  private static final String HINTS_TAIL = ":-1283567189\r\n:0\r\n$19\r\nredis.internal:6379\r\n";
  private static final Bytes PLAIN_HINTS = Bytes.ofUtf8(HINTS_HEAD + "$-1\r\n" + HINTS_TAIL);

  private RecordedContent() {}

  /** {@code probed} is whether the agent has read the key before the command. */
  static Operation createCommand(String store, List<String> words, String reply, boolean probed) {
    StringBuilder request = new StringBuilder(128).append('*').append(words.size()).append("\r\n");
    for (String word : words) {
      request.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return new Operation(
        Protocol.REDIS,
        store,
        Bytes.ofUtf8(request.toString()),
        Bytes.ofUtf8(reply + "\r\n"),
        Completion.REPLIED,
        probed
            ? Bytes.ofUtf8(
                HINTS_HEAD
                    + words.get(1)
                    + "\r\n$4\r\nnone\r\n:-2\r\n:0\r\n:0\r\n*0\r\n"
                    + HINTS_TAIL)
            : PLAIN_HINTS);
  }

  static Operation createCall(String host, String path) {
    return createExchange(
        host + ":8080",
        new RecordedRequest("POST", path, JSON_HEADERS, HttpBody.AT_CALLEE),
        CALL_RESPONSE);
  }

  static Operation createCharge(long orderId) {
    return createExchange(
        "gateway:443",
        new RecordedRequest(
            "POST",
            "/v1/charges",
            List.of(JSON_HEADERS.get(0), new HttpHeader("idempotency-key", "checkout-" + orderId)),
            HttpBody.of(Bytes.ofUtf8("{\"reference\":\"" + orderId + "\",\"amount\":14199}"))),
        encodeResponse(
            "{\"charge\":\"ch_" + createUuid(~orderId) + "\",\"status\":\"succeeded\"}"));
  }

  static Operation createEntry(String path, CheckoutCell.Request request) {
    CheckoutCell.Checkout checkout = request.checkout();
    StringBuilder body =
        new StringBuilder(1024)
            .append("{\"id\":")
            .append(checkout.traceId() >>> 24)
            .append(",\"session\":\"")
            .append(createUuid(checkout.traceId()))
            .append("\",\"context\":\"");
    long bits = Hashing.combineHashes(checkout.traceId(), request.serviceIndex());
    for (int count = 1 + Math.floorMod(bits, MAX_LINE_COUNT); count > 0; count--) {
      bits = Hashing.mixBits(bits);
      body.append("sku=")
          .append(Integer.toHexString((int) bits))
          .append(",quantity=")
          .append(1 + (bits >>> 62))
          .append(",cents=")
          .append((bits >>> 32) & 0x3fff)
          .append(",tag=")
          .append(TAGS.get((int) (bits >>> 48) % TAGS.size()))
          .append(';');
    }
    body.append("\",\"user\":")
        .append(checkout.user())
        .append(",\"peer\":")
        .append(request.serviceIndex())
        .append(",\"span\":")
        .append(request.span())
        .append(",\"product\":")
        .append(checkout.product())
        .append(",\"quantity\":1,\"amount\":")
        .append(checkout.traceId() & 0x3fff)
        .append('}');
    return createExchange(
        ":8080",
        new RecordedRequest(
            "POST", path, ENTRY_HEADERS, HttpBody.of(Bytes.ofUtf8(body.toString()))),
        encodeResponse("{\"visited\":" + request.span() + "}"));
  }

  private static Operation createExchange(String target, RecordedRequest request, Bytes response) {
    return new Operation(Protocol.HTTP, target, request.encode(), response, Completion.REPLIED);
  }

  private static Bytes encodeResponse(String body) {
    return new RecordedResponse(200, JSON_HEADERS, HttpBody.of(Bytes.ofUtf8(body))).encode();
  }

  private static UUID createUuid(long seed) {
    return new UUID(Hashing.mixBits(seed), Hashing.mixBits(seed + 1));
  }
}
