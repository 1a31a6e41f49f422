package io.raceproof.system.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.hop.QueuedShop;
import io.raceproof.system.LocalServers;
import io.raceproof.system.ServiceFixture;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A consumer without the agent turns messages into requests, and forwards only their baggage. */
class UnwatchedConsumerIT extends ServiceFixture {
  private final int redisPort = servicePort + 1;
  private final int brokerPort = servicePort + 2;
  private final HttpClient client = HttpClient.newHttpClient();
  private int nextId = 1000;
  private int unconsumedCount;

  @Test
  void raceBetweenTheCheckAndTheConsumersWriteIsReproduced() throws IOException {
    startProcess("kafka", LocalServers.buildKafkaCommand(directory, brokerPort, 1));
    startStore("redis", redisPort);
    startService(writeConfiguration("cluster", Map.of(), List.of(QueuedShop.TOPIC)));

    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", "127.0.0.1:" + brokerPort, "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(QueuedShop.TOPIC, 0)));
      awaitWhileRunning().until(() -> countSales() == 2);
      awaitWhileRunning()
          .pollInSameThread()
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(this::forwardRecord);
                return unconsumedCount == 0;
              });
    }

    awaitWhileRunning()
        .untilAsserted(
            () ->
                assertThat(listFindings().findValuesAsText("state"))
                    .as("%s", listFindings())
                    .containsAnyOf("confirmed", "anomaly"));
  }

  /** Stocks one unit of a new item, and returns how many of two concurrent checkouts sold it. */
  private long countSales() {
    int id = nextId++;
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.set("stock:" + id, "1");
    }
    HttpRequest request = createRequest("/checkout/" + id, "").build();
    long saleCount =
        List.of(sendRequest(request), sendRequest(request)).stream()
            .filter(response -> response.join().statusCode() == 204)
            .count();
    unconsumedCount += (int) saleCount;
    return saleCount;
  }

  private void forwardRecord(ConsumerRecord<String, String> record) {
    HttpRequest.Builder request = createRequest("/set/" + record.key(), record.value());
    record
        .headers()
        .headers("baggage")
        .forEach(
            header ->
                request.header("baggage", new String(header.value(), StandardCharsets.UTF_8)));
    assertThat(sendRequest(request.build()).join().statusCode()).isEqualTo(204);
    unconsumedCount--;
  }

  private HttpRequest.Builder createRequest(String path, String body) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + servicePort + path))
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private CompletableFuture<HttpResponse<Void>> sendRequest(HttpRequest request) {
    return client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
  }

  @Override
  protected void waitForDependencies() {
    waitForPort(brokerPort);
  }

  @Override
  protected List<Object> listArguments() {
    return List.of(
        "-cp", CLASS_PATH, QueuedShop.class.getName(), servicePort, redisPort, brokerPort);
  }
}
