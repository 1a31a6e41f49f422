package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Sends values that a checkout handles through its stores and brokers. Each value is derived from
 * its sample's name, so no request has it.
 */
class Secrets {
  Secrets() throws Exception {
    Kafka.startConsumer("secrets", event -> REDIS.set("secrets:last", event.toString()));
    Rabbit.startConsumer("secrets", event -> REDIS.set("secrets:other", event.toString()));
  }

  static String readValue(String name) throws Exception {
    return new JSONObject(java.nio.file.Files.readString(java.nio.file.Path.of("secrets.json")))
        .getString(name);
  }

  static String encodeUrl(String text) {
    return java.net.URLEncoder.encode(text, java.nio.charset.StandardCharsets.UTF_8);
  }

  Reply authenticate(Request request) {
    REDIS.incr("request_rate_limiter.{" + request.headers().getFirst("X-API-Key") + "}.tokens");
    String cookie = request.headers().getFirst("Cookie").split("[=;]")[1];
    REDIS.hgetAll("spring:session:sessions:" + new String(Base64.getDecoder().decode(cookie)));
    REDIS.get("blacklist:" + request.headers().getFirst("Authorization").substring(7));
    REDIS.get(
        "sess:"
            + java.net.URLDecoder.decode(
                    request.headers().getFirst("Cookie").split("connect.sid=")[1],
                    java.nio.charset.StandardCharsets.UTF_8)
                .substring(2)
                .split("\\.")[0]);
    return createReply(200, "done");
  }

  Reply sendValues(Request request) throws Exception {
    REDIS.incr("velocity:" + readValue("card-in-key") + ":2027011018");
    REDIS.incr("attempts_" + readValue("email-in-key") + "_20270110");
    REDIS.zadd("velocity:emails", 1, readValue("email-in-member") + "|10.0.0.1");
    REDIS.setex(
        "idempotency:77",
        60,
        new JSONObject()
            .put("status", 200)
            .put(
                "body",
                new JSONObject().put("client_secret", readValue("nested-secret")).toString())
            .toString());
    REDIS.xadd(
        "secrets:stream",
        redis.clients.jedis.StreamEntryID.NEW_ENTRY,
        Map.of("password", readValue("stream-password")));
    REDIS.set(
        "secrets:text", "Payment[order=7, password=" + readValue("record-text") + ", amount=5]");
    REDIS.set(
        "secrets:lombok",
        "Customer(id=7, lastName="
            + readValue("lombok-surname")
            + ", apiKey="
            + readValue("lombok-key")
            + ")");
    Kafka.sendRecord(
        "secrets",
        readValue("email-as-record-key"),
        new JSONObject()
            .put(
                "payload",
                new JSONObject().put("password", readValue("record-password")).toString()));
    try (var channel = Rabbit.openChannel()) {
      channel.basicPublish(
          "",
          "secrets",
          new com.rabbitmq.client.AMQP.BasicProperties.Builder()
              .correlationId(readValue("email-as-correlation"))
              .headers(
                  Map.of(
                      "Authorization",
                      "Bearer " + readValue("amqp-bearer"),
                      "context",
                      Map.of("password", readValue("amqp-table")),
                      "x-exception-message",
                      "400 Bad Request: \"{\"password\":\"" + readValue("amqp-error") + "\"}\""))
              .build(),
          "{}".getBytes());
    }
    sendRequest(
        "provider",
        "/v1/query?return_url="
            + encodeUrl(
                "https://shop.example/done?payment_intent_client_secret="
                    + readValue("nested-url")),
        new JSONObject()
            .put(
                "query",
                "mutation { login(user: \"ann\", password: \""
                    + readValue("graphql-password")
                    + "\") { id } }")
            .put("track", ";" + readValue("track-card") + "=2712101?")
            .put(
                "detail",
                "400 Bad Request: \"{\"password\":\"" + readValue("error-text") + "\"}\""),
        5000,
        "baggage",
        "user.email="
            + encodeUrl(readValue("baggage-email"))
            + ",api_key="
            + readValue("baggage-key"),
        "Referer",
        "https://shop.example/pay?access_token=" + readValue("referer-token"),
        "Ocp-Apim-Subscription-Key",
        readValue("apim-key"),
        "X-Original-URI",
        "/reset?token=" + readValue("original-uri"),
        "X-Userinfo",
        Base64.getEncoder()
            .encodeToString(
                new JSONObject().put("email", readValue("userinfo-email")).toString().getBytes()));
    try (Sql sql = Sql.openConnection()) {
      sql.executeUpdate(
          "INSERT INTO secrets_outbox (payload) VALUES (?)",
          new JSONObject().put("password", readValue("outbox-password")).toString());
      sql.queryRows("SELECT id, payload FROM secrets_outbox");
    }
    return createReply(200, "done");
  }
}
