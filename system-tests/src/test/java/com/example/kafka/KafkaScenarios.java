package com.example.kafka;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import redis.clients.jedis.Jedis;

/**
 * A service with plain poll loops. {@code POST /TOPIC/ID} runs one scenario on the Redis key {@code
 * TOPIC:ID}. Its arguments are the ports of Kafka, Redis and itself.
 */
public final class KafkaScenarios {
  public static final List<String> BUGS = List.of("spread", "pooled", "premature", "shared");
  public static final List<String> TWINS = List.of("keyed", "retried", "transacted", "single");
  public static final List<String> TOPICS = Stream.concat(BUGS.stream(), TWINS.stream()).toList();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final String bootstrapServers;
  private final int redisPort;
  private final KafkaProducer<String, String> producer;
  private final KafkaProducer<String, String> transactionalProducer;

  private KafkaScenarios(int kafkaPort, int redisPort) {
    this.redisPort = redisPort;
    bootstrapServers = "127.0.0.1:" + kafkaPort;
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "key.serializer",
                StringSerializer.class,
                "value.serializer",
                StringSerializer.class));
    transactionalProducer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrapServers, "transactional.id", "scenarios"),
            new StringSerializer(),
            new StringSerializer());
  }

  public static void main(String[] arguments) throws Exception {
    new KafkaScenarios(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]))
        .startService(Integer.parseInt(arguments[2]));
  }

  private void startService(int port) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
      admin.describeCluster().clusterId().get();
      admin
          .createTopics(TOPICS.stream().map(topic -> new NewTopic(topic, 2, (short) 1)).toList())
          .all()
          .get();
    }
    transactionalProducer.initTransactions();
    for (String topic : TOPICS) {
      if (List.of("spread", "keyed", "shared").contains(topic)) {
        startConsumer(topic, consumer -> consumer.assign(List.of(new TopicPartition(topic, 0))));
        startConsumer(topic, consumer -> consumer.assign(List.of(new TopicPartition(topic, 1))));
      } else {
        startConsumer(topic, consumer -> consumer.subscribe(List.of(topic)));
      }
    }
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String[] path = exchange.getRequestURI().getPath().split("/", -1);
            runScenario(path[1], path[1] + ":" + path[2]);
            exchange.sendResponseHeaders(204, -1);
          }
        });
    server.start();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void runScenario(String topic, String key) {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      switch (topic) {
        case "spread", "shared", "single" -> {
          producer.send(new ProducerRecord<>(topic, 0, key, "170"));
          producer.send(new ProducerRecord<>(topic, 1, key, "250"));
        }
        case "keyed", "pooled" -> {
          producer.send(new ProducerRecord<>(topic, key, "PACKED"));
          producer.send(new ProducerRecord<>(topic, key, "SHIPPED"));
        }
        case "transacted" -> {
          transactionalProducer.beginTransaction();
          transactionalProducer.send(new ProducerRecord<>(topic, key, "CREATED"));
          redis.set(key, "170");
          transactionalProducer.commitTransaction();
        }
        default -> {
          producer.send(new ProducerRecord<>(topic, key, "CREATED"));
          redis.set(key, "170");
        }
      }
    }
  }

  /** Returns false if the record must be delivered again. */
  private boolean handleRecord(ConsumerRecord<String, String> record) {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      switch (record.topic()) {
        case "spread", "keyed", "pooled" -> redis.set(record.key(), record.value());
        case "shared", "single" -> {
          long balance = Long.parseLong(Objects.requireNonNullElse(redis.get(record.key()), "0"));
          redis.set(record.key(), Long.toString(balance + Long.parseLong(record.value())));
        }
        default -> {
          String amount = redis.get(record.key());
          if (amount == null) {
            return !record.topic().equals("retried");
          }
          redis.set(record.key() + ":invoice", amount);
        }
      }
    }
    return true;
  }

  private void startConsumer(String group, Consumer<KafkaConsumer<String, String>> subscription)
      throws InterruptedException {
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                group,
                "auto.offset.reset",
                "earliest",
                "isolation.level",
                "read_committed",
                "key.deserializer",
                StringDeserializer.class,
                "value.deserializer",
                StringDeserializer.class));
    subscription.accept(consumer);
    CountDownLatch assigned = new CountDownLatch(1);
    threads.execute(
        () -> {
          while (true) {
            pollRecords(consumer);
            if (!consumer.assignment().isEmpty()) {
              assigned.countDown();
            }
          }
        });
    assigned.await();
  }

  private void pollRecords(KafkaConsumer<String, String> consumer) {
    ConsumerRecords<String, String> records = consumer.poll(Duration.ofMillis(100));
    if (consumer.subscription().contains("pooled")) {
      records.forEach(record -> threads.execute(() -> handleRecord(record)));
      return;
    }
    for (TopicPartition partition : records.partitions()) {
      for (ConsumerRecord<String, String> record : records.records(partition)) {
        if (!handleRecord(record)) {
          consumer.seek(partition, record.offset());
          break;
        }
      }
    }
    consumer.commitSync();
  }
}
