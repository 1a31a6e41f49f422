package shop;

import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.*;
import org.json.JSONObject;

final class Kafka {
  private static final String ADDRESS = "127.0.0.1:" + Shop.getPort("KAFKA");
  private static final Producer<String, String> PRODUCER =
      new KafkaProducer<>(
          Map.of("bootstrap.servers", ADDRESS), new StringSerializer(), new StringSerializer());

  interface Handler {
    void handleMessage(JSONObject message) throws Exception;
  }

  static void sendRecord(String topic, String key, Object value) throws Exception {
    PRODUCER.send(new ProducerRecord<>(topic, key, value.toString())).get();
  }

  static void startConsumer(String topic, Handler handler) {
    new Thread(
            () -> {
              Consumer<String, String> consumer =
                  new KafkaConsumer<>(
                      Map.of(
                          "bootstrap.servers",
                          ADDRESS,
                          "group.id",
                          topic,
                          "auto.offset.reset",
                          "earliest"),
                      new StringDeserializer(),
                      new StringDeserializer());
              consumer.subscribe(List.of(topic));
              while (true)
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(500)))
                  try {
                    handler.handleMessage(
                        new JSONObject(record.value())
                            .put("position", record.partition() + "-" + record.offset()));
                  } catch (Exception failure) {
                    failure.printStackTrace();
                  }
            })
        .start();
  }
}
