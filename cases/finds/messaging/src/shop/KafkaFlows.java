package shop;

import static shop.ShopService.*;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;
import org.json.JSONObject;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.listener.*;
import redis.clients.jedis.Jedis;

public class KafkaFlows {
  static final String TOPIC = NAME + "-events";
  static final String BROKER = "127.0.0.1:" + Integer.getInteger("shop.kafka");
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  static Map<String, Object> createSettings(Object... pairs) {
    Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", BROKER));
    for (int index = 0; index < pairs.length; index += 2)
      settings.put((String) pairs[index], pairs[index + 1]);
    return settings;
  }

  static KafkaProducer<String, String> createProducer(Object... pairs) {
    return new KafkaProducer<>(
        createSettings(pairs), new StringSerializer(), new StringSerializer());
  }

  static KafkaConsumer<String, String> createConsumer(String group, Object... pairs) {
    Map<String, Object> settings = createSettings(pairs);
    settings.putAll(
        Map.of(
            "group.id",
            group,
            "auto.offset.reset",
            "earliest",
            "heartbeat.interval.ms",
            300,
            "fetch.max.wait.ms",
            50));
    KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    consumer.subscribe(List.of(TOPIC));
    return consumer;
  }

  static void startConsumer(
      KafkaConsumer<String, String> consumer, java.util.function.Consumer<JSONObject> handler) {
    new Thread(
            () -> {
              while (true)
                for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT))
                  handler.accept(new JSONObject(record.value()));
            })
        .start();
  }

  static ProducerRecord<String, String> createRecord(Integer partition, String id, long amount) {
    return new ProducerRecord<>(
        TOPIC, partition, id, "{\"wallet\":\"" + id + "\",\"amount\":" + amount + "}");
  }

  public static class Publisher {
    final KafkaProducer<String, String> producer;

    Publisher(Object... pairs) {
      producer = createProducer(pairs);
    }

    public String publish(String id, long amount) throws Exception {
      producer.send(createRecord(null, id, amount)).get();
      return "queued";
    }

    public String checkAndPublish(String id, long amount) throws Exception {
      return getValue("wallet", id) == null ? "unknown wallet" : publish(id, amount);
    }
  }

  /** Two groups handle each record, and both update the wallet. */
  public static class Groups extends Publisher {
    public Groups() {
      startConsumer(
          createConsumer(CONTROL ? NAME + "-cash" : NAME + "-1"),
          event -> addUnguarded(event.getString("wallet"), event.getLong("amount"), 300));
      startConsumer(
          createConsumer(CONTROL ? NAME + "-bonus" : NAME + "-2"),
          event -> addUnguarded(event.getString("wallet"), 7, 400));
    }
  }

  /** Every instance has its own group, and relies on a flag to charge once. */
  public static class Broadcast extends Publisher {
    public Broadcast() {
      for (String name : List.of("left", "right")) {
        startConsumer(
            createConsumer(NAME + "-" + (CONTROL ? name : UUID.randomUUID())),
            event -> chargeOnce(event.getString("wallet"), event.getLong("amount")));
      }
    }
  }

  /** A slow charge exceeds max.poll.interval.ms, so the other consumer gets the record too. */
  public static class Rebalance extends Publisher {
    public Rebalance() {
      for (String name : List.of("left", "right")) {
        startConsumer(
            createConsumer(CONTROL ? NAME + name : NAME, "max.poll.interval.ms", 2000),
            event -> chargeOnce(event.getString("wallet"), event.getLong("amount")));
      }
    }
  }

  /** The consumer has the default isolation level, so it gets the record before the commit. */
  public static class Uncommitted {
    final KafkaProducer<String, String> producer =
        CONTROL ? createProducer() : createProducer("transactional.id", NAME);

    public Uncommitted() {
      if (!CONTROL) producer.initTransactions();
      startConsumer(createConsumer(NAME), event -> addUnguarded(event.getString("wallet"), 7, 50));
    }

    public String publish(String id, long amount) {
      if (!CONTROL) producer.beginTransaction();
      producer.send(createRecord(null, id, amount));
      addUnguarded(id, amount, 600);
      if (!CONTROL) producer.commitTransaction();
      return "deposited";
    }
  }

  /** The send's callback and the request both update the wallet. */
  public static class SendCallback {
    final KafkaProducer<String, String> producer = createProducer("linger.ms", 50);
    final ExecutorService executor = Executors.newCachedThreadPool();

    public String publish(String id, long amount) {
      if (CONTROL) {
        Future<RecordMetadata> sent = producer.send(createRecord(null, id, amount));
        executor.submit(
            () -> {
              sent.get();
              addUnguarded(id, 7, 50);
              return null;
            });
      } else {
        producer.send(
            createRecord(null, id, amount), (metadata, failure) -> addUnguarded(id, 7, 50));
      }
      addUnguarded(id, amount, 600);
      return "deposited";
    }
  }

  /** Correct: a consumer whose compare-and-set fails does not commit, and gets the record again. */
  public abstract static class Retrying extends Publisher {
    Retrying() {
      new Thread(this::consumeRecords).start();
    }

    abstract KafkaConsumer<String, String> rewindConsumer(
        KafkaConsumer<String, String> consumer, TopicPartition partition);

    static KafkaConsumer<String, String> openConsumer() {
      return createConsumer(NAME, "enable.auto.commit", false, "max.poll.records", 1);
    }

    void consumeRecords() {
      KafkaConsumer<String, String> consumer = openConsumer();
      while (true) {
        for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT)) {
          JSONObject event = new JSONObject(record.value());
          TopicPartition partition = new TopicPartition(record.topic(), record.partition());
          if (tryAdd(event.getString("wallet"), event.getLong("amount"), 500))
            consumer.commitSync();
          else if (CONTROL) consumer.seek(partition, record.offset());
          else consumer = rewindConsumer(consumer, partition);
        }
      }
    }

    public String deposit(String id, long amount) {
      while (!tryAdd(id, amount, 0)) sleepFor(10);
      return "deposited";
    }
  }

  /** As resetToLastCommittedPositions in Kafka's own example. */
  public static class RewindToCommit extends Retrying {
    KafkaConsumer<String, String> rewindConsumer(
        KafkaConsumer<String, String> consumer, TopicPartition partition) {
      OffsetAndMetadata commit = consumer.committed(Set.of(partition)).get(partition);
      if (commit != null) consumer.seek(partition, commit.offset());
      else consumer.seekToBeginning(Set.of(partition));
      return consumer;
    }
  }

  public static class Reopen extends Retrying {
    KafkaConsumer<String, String> rewindConsumer(
        KafkaConsumer<String, String> consumer, TopicPartition partition) {
      consumer.close();
      return openConsumer();
    }
  }

  /**
   * Correct: the cached total can be stale, until the consumer of the change events recomputes it.
   */
  public static class Repair {
    final KafkaProducer<String, String> producer;

    Repair(Object... pairs) {
      producer = createProducer(pairs);
    }

    public String deposit(String id, long amount) throws Exception {
      long balance;
      try (Jedis redis = POOL.getResource()) {
        balance = redis.incrBy(formatKey("wallet", id), amount);
      }
      sleepFor(amount * 10);
      setValue("total", id, balance);
      producer.send(createRecord(null, id, amount)).get();
      return "deposited";
    }

    public String read(String id, long amount) {
      return getValue("total", id);
    }

    static void repairTotal(JSONObject event) {
      setValue("total", event.getString("wallet"), getNumber("wallet", event.getString("wallet")));
    }
  }

  public static class RepairPublisher extends Repair {
    public RepairPublisher() {}

    public String rebuild(String id, long amount) throws Exception {
      producer.send(new ProducerRecord<>(TOPIC, "{\"millis\":" + amount + "}")).get();
      return "queued";
    }
  }

  public static class RepairConsumer {
    public RepairConsumer() {
      startConsumer(
          createConsumer(NAME),
          event -> {
            if (event.has("millis")) sleepFor(event.getLong("millis"));
            else Repair.repairTotal(event);
          });
    }
  }

  public static class UnacknowledgedRepair extends Repair {
    public UnacknowledgedRepair() {
      super("acks", CONTROL ? "all" : "0");
      startConsumer(createConsumer(NAME), Repair::repairTotal);
    }
  }

  public static class ScheduledRepair extends Repair {
    public ScheduledRepair() {
      KafkaConsumer<String, String> consumer = createConsumer(NAME);
      Executors.newSingleThreadScheduledExecutor()
          .scheduleWithFixedDelay(
              () -> {
                for (ConsumerRecord<String, String> record : consumer.poll(POLL_TIMEOUT))
                  repairTotal(new JSONObject(record.value()));
              },
              0,
              500,
              TimeUnit.MILLISECONDS);
    }
  }

  /** Spreads records over the partitions in turn, whatever their key. */
  public static class Spreader implements Partitioner {
    int sendCount;
    String lastValue;

    public synchronized int partition(
        String topic,
        Object key,
        byte[] keyBytes,
        Object value,
        byte[] valueBytes,
        org.apache.kafka.common.Cluster cluster) {
      if (!value.equals(lastValue)) sendCount++;
      lastValue = (String) value;
      return sendCount % cluster.partitionCountForTopic(topic);
    }

    public void configure(Map<String, ?> settings) {}

    public void close() {}
  }

  /**
   * Records have the wallet as their key, but the partitioner ignores it. The control's records
   * have no key.
   */
  public static class Partitioned {
    final KafkaProducer<String, String> producer =
        createProducer("partitioner.class", Spreader.class);

    public Partitioned() {
      for (int index = 0; index < 2; index++)
        startConsumer(
            createConsumer(NAME),
            event -> addUnguarded(event.getString("wallet"), event.getLong("amount"), 400));
    }

    public String publish(String id, long amount) throws Exception {
      producer
          .send(
              new ProducerRecord<>(
                  TOPIC, CONTROL ? null : id, createRecord(null, id, amount).value()))
          .get();
      return "queued";
    }
  }

  /**
   * A RecordInterceptor drops duplicates by a flag that the listener sets. The control checks in
   * the listener.
   */
  public static class Intercepted extends Publisher {
    public Intercepted() {
      ContainerProperties properties = new ContainerProperties(TOPIC);
      properties.setGroupId(NAME);
      properties.setMessageListener(
          (MessageListener<String, String>)
              record -> {
                JSONObject event = new JSONObject(record.value());
                if (CONTROL && getValue("paid", event.getString("wallet")) != null) return;
                postCharge(event.getString("wallet"), event.getLong("amount"));
                setValue("paid", event.getString("wallet"), "yes");
              });
      var container =
          new ConcurrentMessageListenerContainer<>(
              new DefaultKafkaConsumerFactory<>(
                  createSettings("auto.offset.reset", "earliest", "heartbeat.interval.ms", 300),
                  new StringDeserializer(),
                  new StringDeserializer()),
              properties);
      if (!CONTROL)
        container.setRecordInterceptor(
            (record, consumer) ->
                getValue("paid", new JSONObject(record.value()).getString("wallet")) == null
                    ? record
                    : null);
      container.setConcurrency(2);
      container.start();
    }

    public String publishTwice(String id, long amount) {
      for (int partition = 0; partition < 2; partition++)
        producer.send(createRecord(partition, id, amount));
      return "queued";
    }
  }

  public static class SizeLimit {
    final KafkaProducer<String, String> producer = createProducer("max.request.size", 32768);

    public String publish(String id, long amount) throws Exception {
      producer.send(new ProducerRecord<>(TOPIC, "x".repeat((int) amount))).get();
      return "queued";
    }
  }

  /**
   * `id` selects the sample. Only the topic of the samples that start with "consumed" has a
   * consumer.
   */
  public static class Secrets {
    final KafkaProducer<String, String> producer = createProducer();
    final KafkaProducer<String, String> lingeringProducer = createProducer("linger.ms", 500);

    public Secrets() {
      startConsumer(
          createConsumer(NAME),
          event -> {
            if (event.has("slow")) {
              setValue("seen", "7", "yes");
              sleepFor(8000);
            }
            if (event.has("value"))
              try (Jedis redis = POOL.getResource()) {
                redis.hset(formatKey("user", "7"), "password", event.getString("value"));
              }
          });
    }

    public String send(String id, long amount) throws Exception {
      String secret = deriveSecret(id),
          body = "{\"user\":7,\"value\":\"" + secret + "\"}",
          named = "{\"access_token\":\"" + secret + "\"}";
      ProducerRecord<String, String> empty = new ProducerRecord<>(TOPIC + "-audit", "{}");
      switch (id) {
        case "marker" -> producer.send(new ProducerRecord<>(TOPIC + "-audit", body)).get();
        case "named" -> producer.send(new ProducerRecord<>(TOPIC + "-audit", named)).get();
        case "awaited" -> {
          producer.send(new ProducerRecord<>(TOPIC + "-audit", body)).get();
          return named;
        }
        case "unawaited" -> {
          lingeringProducer.send(new ProducerRecord<>(TOPIC + "-audit", body));
          return named;
        }
        case "key" -> {
          producer.send(new ProducerRecord<>(TOPIC + "-audit", secret, "{}")).get();
          return named;
        }
        case "header" -> {
          empty.headers().add("subject", secret.getBytes());
          producer.send(empty).get();
          return named;
        }
        case "namedheader" -> {
          empty.headers().add("password", secret.getBytes());
          producer.send(empty).get();
        }
        case "jaas" -> {
          empty.headers().add("X-Api-Key", secret.getBytes());
          producer.send(empty).get();
        }
        case "baggage" -> {
          empty.headers().add("baggage", ("tenant=7,api_key=" + secret).getBytes());
          producer.send(empty).get();
        }
        case "keynames" ->
            producer.send(new ProducerRecord<>(TOPIC + "-audit", "user:7:password", secret)).get();
        case "framed" ->
            producer.send(new ProducerRecord<>(TOPIC + "-audit", "\0\0\0\0\7" + named)).get();
        case "consumed" -> {
          producer.send(new ProducerRecord<>(TOPIC, body)).get();
          return named;
        }
        case "consumedslowly" -> {
          producer.send(new ProducerRecord<>(TOPIC, body.replace("user", "slow"))).get();
          return named;
        }
        default -> throw new IllegalArgumentException(id);
      }
      return "sent";
    }
  }

  /**
   * Correct: a listener whose compare-and-set fails throws, and Spring's error handler retries it.
   */
  public static class SpringRetry extends Publisher {
    public SpringRetry() {
      ContainerProperties properties = new ContainerProperties(TOPIC);
      properties.setGroupId(NAME);
      MessageListener<String, String> listener =
          record -> {
            JSONObject event = new JSONObject(record.value());
            if (!tryAdd(event.getString("wallet"), event.getLong("amount"), 500))
              throw new IllegalStateException("the wallet has changed");
          };
      properties.setMessageListener(
          Boolean.getBoolean("shop.batch") && !CONTROL
              ? (BatchMessageListener<String, String>)
                  records -> records.forEach(listener::onMessage)
              : listener);
      var container =
          new KafkaMessageListenerContainer<>(
              new DefaultKafkaConsumerFactory<>(
                  createSettings("auto.offset.reset", "earliest", "max.poll.records", 1),
                  new StringDeserializer(),
                  new StringDeserializer()),
              properties);
      if (!CONTROL && !Boolean.getBoolean("shop.batch")) {
        DefaultErrorHandler handler = new DefaultErrorHandler();
        handler.setSeekAfterError(false);
        container.setCommonErrorHandler(handler);
      }
      container.start();
    }

    public String deposit(String id, long amount) {
      while (!tryAdd(id, amount, 0)) sleepFor(10);
      return "deposited";
    }
  }

  /** Two overlapping payments of one order both publish a charge. */
  public static class PaymentPublisher extends RepairPublisher {
    public String pay(String id, long amount) throws Exception {
      if (getValue("paid", id) == null) {
        sleepFor(400);
        setValue("paid", id, "yes");
        producer.send(createRecord(null, id, amount)).get();
      }
      return "paid";
    }
  }

  public static class PaymentConsumer {
    public PaymentConsumer() {
      startConsumer(
          createConsumer(NAME),
          event -> {
            if (event.has("millis")) sleepFor(event.getLong("millis"));
            else if (event.getLong("amount") > 0)
              postCharge(event.getString("wallet"), event.getLong("amount"));
          });
    }
  }

  /** Correct: one group only counts the events, and the other recomputes the total. */
  public static class VersionedRepair extends Repair {
    public VersionedRepair() {
      startConsumer(
          createConsumer(NAME + (CONTROL ? "-audit" : "-1")),
          event -> {
            try (Jedis redis = POOL.getResource()) {
              redis.incr(formatKey("events", event.getString("wallet")));
            }
          });
      startConsumer(
          createConsumer(NAME + (CONTROL ? "-totals" : "-2")),
          event -> {
            sleepFor(200);
            repairTotal(event);
          });
    }
  }

  /** Sends `amount` small records with a callback, and does not wait for the broker. */
  public static class Buffered extends Publisher {
    final Callback callback = (metadata, failure) -> {};

    public String send(String id, long amount) {
      for (int index = 0; index < amount; index++)
        producer.send(
            new ProducerRecord<>(TOPIC, "{\"item\":" + index + ",\"event\":\"viewed\"}"), callback);
      return "queued";
    }

    public String measureHeap(String id, long amount) {
      System.gc();
      return Long.toString(
          (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20);
    }
  }
}
