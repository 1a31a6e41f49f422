package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.faulttest.history.ConflictKeys;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.json.Json;
import io.raceproof.system.LocalServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs three instances of the {@link AccountService} and the services of a checkout under the real
 * agent, and plants races in the former. Thread-safe.
 */
public final class RaceDriver implements AutoCloseable {
  public static final Duration PROMISED_REPORT_TIME = Duration.ofMinutes(5);

  /** Instances 0 and 1 serve the racing requests, and instance 2 a read between them. */
  public static final int INSTANCE_COUNT = 3;

  private final Recorder recorder;
  private final Process redis;
  private final List<ServiceInstance> instances;
  private final List<ServiceInstance> allInstances;
  private final DepositClient client;
  private final CheckoutDriver checkouts;
  private final AtomicInteger keyCount = new AtomicInteger();

  /** Starts the instances with the agent of {@code release}. */
  public RaceDriver(Path directory, Clients clients, Release release, CheckoutWorkload workload)
      throws IOException {
    recorder = clients.recorder();
    redis =
        Commands.startProcess(
            Commands.buildProcess(
                    LocalServers.buildStoreCommand("redis", ServiceDefinition.REDIS_PORT))
                .directory(directory.toFile()),
            directory.resolve("redis.log"));
    instances =
        IntStream.range(0, INSTANCE_COUNT)
            .mapToObj(
                index ->
                    new ServiceInstance(ServiceDefinition.ACCOUNTS, index, directory, recorder))
            .toList();
    List<ServiceInstance> checkoutInstances =
        workload
            .streamServices()
            .map(definition -> new ServiceInstance(definition, 0, directory, recorder))
            .toList();
    allInstances = Stream.concat(instances.stream(), checkoutInstances.stream()).toList();
    client = new DepositClient(this::selectInstance, recorder, 0);
    checkouts = new CheckoutDriver(checkoutInstances, recorder);
    String agentJar = release.findAgentJar();
    for (ServiceInstance instance : allInstances) {
      instance.setAgentJar(agentJar);
      instance.setCollectorAddresses(clients.proxy().listAddresses());
      instance.startIfStopped();
    }
    for (ServiceInstance instance : allInstances) {
      instance.startAndAwait();
    }
  }

  /**
   * Writes a configuration with the services, in which a lost write of a balance is a report.
   *
   * @param withWebhook whether it names the {@link WebhookReceiver}
   */
  public static void writeConfiguration(Path file, CheckoutWorkload workload, boolean withWebhook)
      throws IOException {
    Map<String, Object> sections = new HashMap<>();
    sections.put("resources", List.of(Map.of("keys", "account:*", "kind", "business")));
    sections.put(
        "services",
        Stream.concat(Stream.of(ServiceDefinition.ACCOUNTS), workload.streamServices())
            .collect(
                Collectors.toMap(ServiceDefinition::name, ServiceDefinition::buildCatalogEntry)));
    if (withWebhook) {
      sections.put("webhook", Map.of("url", WebhookReceiver.URL));
    }
    Files.write(file, Json.encodeValue(sections));
  }

  /** Returns the instances of the {@link AccountService}. */
  public List<ServiceInstance> getInstances() {
    return instances;
  }

  /** Returns {@link #getInstances}, followed by the checkout's instances. */
  public List<ServiceInstance> getAllInstances() {
    return allInstances;
  }

  public CheckoutDriver getCheckouts() {
    return checkouts;
  }

  public String allocateKey() {
    return ConflictKeys.formatAccountKey(keyCount.getAndIncrement());
  }

  public String allocateViewKey() {
    return ConflictKeys.formatViewKey(keyCount.getAndIncrement());
  }

  /**
   * Sends two overlapping deposits that can lose an update. The final balance tells whether they
   * did.
   */
  public History.Conflict plantRace(String key, Duration deadline) throws IOException {
    return client.sendDeposits(History.Conflict.Kind.HARMFUL, "rewrite", key, deadline);
  }

  /** Sends one of many occurrences of a race. */
  public void repeatRace(String key) throws IOException {
    client.sendDeposits(History.Conflict.Kind.RACY, "rewrite", key, PROMISED_REPORT_TIME);
  }

  /** Sends two overlapping deposits to the correct code. */
  public void plantTwin(String key) throws IOException {
    client.sendDeposits(History.Conflict.Kind.CORRECT, "increment", key, PROMISED_REPORT_TIME);
  }

  /**
   * Sends two deposits to the racy code of different instances, the second only after the response
   * to the first. No schedule that production could run loses an update.
   */
  public void plantSequence(String key, int firstInstance) {
    long startMicros = Micros.readClock();
    List<Long> balances =
        List.of(
            client.sendRequest(firstInstance, key, "/rewrite/30").join(),
            client.sendRequest(1 - firstInstance, key, "/rewrite/45").join(),
            client.sendRequest(DepositClient.READING_CLIENT, key, ConflictKeys.READ_PATH).join());
    recorder.addConflict(
        new History.Conflict(
            History.Conflict.Kind.CORRECT,
            key,
            startMicros,
            Micros.readClock(),
            PROMISED_REPORT_TIME,
            balances.contains(DepositClient.FAILED),
            0));
  }

  /** Reads a key that nothing writes, once through each instance. */
  public void sendBackgroundRequests() {
    for (int index = 0; index < INSTANCE_COUNT; index++) {
      client.sendRequest(index, AccountService.formatKey("health"), ConflictKeys.AUDIT_PATH).join();
    }
  }

  @Override
  public void close() {
    allInstances.forEach(ServiceInstance::killProcess);
    Commands.killProcess(redis);
  }

  /** Returns the instance at {@code preferredIndex} or, if that is down, the next one. */
  private ServiceInstance selectInstance(int preferredIndex) {
    return IntStream.range(0, INSTANCE_COUNT)
        .mapToObj(offset -> instances.get((preferredIndex + offset) % INSTANCE_COUNT))
        .filter(ServiceInstance::isAvailable)
        .findFirst()
        .orElse(instances.get(preferredIndex));
  }
}
