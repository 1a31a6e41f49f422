package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.slice.CheckoutShop;
import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.system.ServiceFixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Checkouts cross six services that all share keys, and their replays run only a few of them. */
class SlicedCheckoutIT extends ServiceFixture {
  private static final int BALANCE = 100;
  private static final Duration HEAD_START = Duration.ofMillis(50);

  private final int redisPort = servicePort + 9;
  private final HttpClient client = HttpClient.newHttpClient();
  private int nextId = 1000;

  @Test
  void sliceGivesTheVerdictOfTheWholeTraces() throws IOException {
    Path configuration = startShop(catalog -> {});
    raceUntil("lost", 30, 30, 70);
    raceUntil("chain-lost", 30, 30, 70);
    raceUntil("chain-oversold", 60, 70, -30);
    raceUntil("chain-overtaken", CheckoutShop.OVERTAKEN_AMOUNT, 70, -31);
    raceUntil("chain-forced", 60, 70, -30);
    raceUntil("oversold", 60, 70, -30);
    raceUntil("guarded", 30, 30, 70);
    raceUntil("serialized", 30, 20, 50);
    raceUntil("delayed", 30, CheckoutShop.SLOW_AMOUNT, 25);
    raceUntil("copied", 30, 31, 31);

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listKeys(findings, "pending")).isSubsetOf("log");
              assertThat(listKeys(findings, REPRODUCED))
                  .contains("lost", "chain-lost", "chain-oversold", "oversold", "delayed", "copied")
                  .doesNotContain("serialized");
              assertThat(listKeys(findings, "confirmed"))
                  .contains("lost", "chain-lost", "chain-oversold", "chain-overtaken", "oversold")
                  .doesNotContain("guarded", "chain-forced");
              assertThat(listKeys(findings, "refuted")).contains("lost-cache");
              assertThat(listKeys(findings, "refuted|inconclusive")).contains("serialized");
              assertThat(listKeys(findings, "refuted|benign|inconclusive|anomaly"))
                  .contains("chain-forced");
            });
    assertThat(listLiveServices("oversold")).containsOnly("gateway", "wallet");
    assertThat(listLiveServices("chain-lost")).hasSameElementsAs(CheckoutShop.SERVICES);
    assertThat(listLiveServices("chain-oversold")).hasSameElementsAs(CheckoutShop.SERVICES);
    assertThat(listLiveServices("chain-overtaken")).hasSameElementsAs(CheckoutShop.SERVICES);
    assertThat(rerunReport("oversold", configuration)).isEqualTo(1);
    assertThat(rerunReport("chain-lost", configuration)).isEqualTo(1);
    assertThat(rerunReport("chain-oversold", configuration)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void raceBelowAFaultyGatewayIsAnAnomaly(boolean missing) throws IOException {
    Path configuration =
        startShop(
            catalog ->
                catalog.compute(
                    "gateway",
                    (name, entry) -> missing ? null : createEntry(0, Map.of("BROKEN", "1"))));
    raceUntil("lost", 30, 30, 70);
    raceUntil("oversold", 60, 70, -30);
    awaitWhileRunning().until(() -> List.of(30, 40).contains(raceOrders("reversed", 60, 70)));

    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listKeys(findings, "pending")).isSubsetOf("log");
              assertThat(listKeys(findings, REPRODUCED)).containsOnly("lost", "oversold");
              // Only the gateway could show what its clients are told.
              assertThat(listKeys(findings, "confirmed")).isEmpty();
              assertThat(listKeys(findings, "inconclusive")).contains("reversed");
            });
    assertThat(listLiveServices("lost")).containsOnly("wallet");
    assertThat(listLiveServices("oversold")).containsOnly("wallet");
    assertThat(rerunReport("lost", configuration)).isEqualTo(1);
    assertThat(rerunReport("oversold", configuration)).isEqualTo(1);
  }

  /**
   * The sibling's stub would tell its client "sold out" even alone, which then looks accepted. Only
   * the gateway shows that a refusal is a rate limit.
   */
  @Test
  void safeguardOutsideTheSlicePreventsAReport() throws IOException {
    startShop(catalog -> {});
    List<String> scenarios = List.of("ranked", "stored", "claimed", "chain-limited");
    scenarios.forEach(scenario -> raceUntil(scenario, 60, 70, -30));

    awaitWhileRunning().until(() -> listKeys(saveFindings(), REPRODUCED).containsAll(scenarios));

    assertThat(listKeys(saveFindings(), "confirmed")).isEmpty();
  }

  /**
   * Each request calls several stubs, any of which may seem to have waited for the other request.
   */
  @Test
  void provesARaceInLockstepWithUncertainClocks() throws IOException {
    Path configuration = startShop(catalog -> {});
    // Equal writes would commute, and leave no order of the run in doubt.
    raceUntil("lost", 30, 20, 80);
    awaitWhileRunning().until(() -> listKeys(saveFindings(), "confirmed").contains("lost"));
    Candidate recorded = BundleFile.readBundle(exportReport("lost", configuration)).candidate();

    // With this lead, neither request can have started after a call of the other.
    Verdict verdict =
        new UncertainClocks(Duration.ofSeconds(1), Duration.ofSeconds(5))
            .proveCandidate(recorded, recorded.witness().anomaly(), configuration);

    assertThat(verdict)
        .isInstanceOfSatisfying(
            Verdict.Reproduced.class,
            reproduced -> {
              assertThat(reproduced.proof().evidence()).isEqualTo(Evidence.OBSERVED);
              // A doubt in the slice would start all services, which have no stubs.
              assertThat(reproduced.proof().listServices()).doesNotContain("turns");
            });
  }

  /** The race's own traces lack the read, which a fresh process of the sibling makes. */
  @Test
  void validationFetchesWhatASiblingHasCachedInMemory() throws IOException {
    startShop(catalog -> {});
    sendOrder(URI.create("http://127.0.0.1:" + (servicePort + 4) + "/taxed/tax/1"), 0).join();
    raceUntil("taxed", 30, 30, 70);

    awaitWhileRunning().until(() -> listKeys(saveFindings(), "confirmed").contains("taxed"));
  }

  /** The sibling's first request caches a setting, which must not restart every run. */
  @Test
  void reportsAndRerunsARaceBesideALazyLoad() throws IOException {
    Path configuration = startShop(catalog -> {});
    sendOrder(URI.create("http://127.0.0.1:" + (servicePort + 1) + "/rated/rate/1"), 0).join();
    raceUntil("rated", 30, 30, 70);

    awaitWhileRunning().until(() -> listKeys(saveFindings(), "confirmed").contains("rated"));

    assertThat(rerunReport("rated", configuration)).isEqualTo(1);
  }

  @Test
  void sliceClearsNoHarmInTheCodeThatItOmits() throws IOException {
    startShop(catalog -> {});
    HttpServer index =
        HttpServer.create(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), servicePort + CheckoutShop.INDEX_PORT_OFFSET),
            0);
    index.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    index.start();
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      awaitWhileRunning()
          .until(
              () ->
                  raceOrders("shipped", 30, 30) == BALANCE
                      && redis.llen("shipped-parcels:" + (nextId - 1)) == 2);
      raceOrders("chain-pushed", 30, 40);
    } finally {
      index.stop(0);
    }

    List<String> keys = List.of("shipped-seen", "chain-pushed");
    awaitWhileRunning()
        .untilAsserted(
            () -> {
              JsonNode findings = saveFindings();
              assertThat(listKeys(findings, "pending")).isSubsetOf("log");
              assertThat(listKeys(findings, ".*")).containsAll(keys);
            });
    assertThat(listKeys(saveFindings(), "confirmed|anomaly|inconclusive")).containsAll(keys);
  }

  @Test
  void rerunClearsOnlyABuildWhoseWholeRequestsAreHarmless() throws IOException {
    startShop(catalog -> {});
    raceUntil("lost", 30, 30, 70);
    raceUntil("chain-lost", 30, 30, 70);
    awaitWhileRunning()
        .untilAsserted(
            () -> assertThat(listKeys(saveFindings(), "confirmed")).contains("lost", "chain-lost"));

    assertThat(
            Map.of(
                "a conflict that the gateway ignores",
                rerunReport("chain-lost", writeFixedCatalog("ignored-conflict")),
                "a stale check in a sibling",
                rerunReport("lost", writeFixedCatalog("moved-check"))))
        .doesNotContainValue(0);
    assertThat(rerunReport("chain-lost", writeFixedCatalog("decrement"))).isZero();
    assertThat(rerunReport("lost", writeFixedCatalog("decrement"))).isZero();
  }

  private Path writeFixedCatalog(String fix) throws IOException {
    return writeCatalog(fix, createCatalog(Map.of("FIX", fix)));
  }

  private Map<String, Object> createCatalog(Map<String, String> environment) {
    Map<String, Object> catalog = new HashMap<>();
    List<String> services = CheckoutShop.SERVICES;
    services.forEach(name -> catalog.put(name, createEntry(services.indexOf(name), environment)));
    return catalog;
  }

  private Path writeCatalog(String name, Map<String, Object> catalog) throws IOException {
    Path configuration = directory.resolve(name + ".json");
    Json.MAPPER.writeValue(configuration.toFile(), Map.of("services", catalog));
    return configuration;
  }

  private Path startShop(Consumer<Map<String, Object>> catalogEdit) throws IOException {
    startStore("redis", redisPort);
    waitForPort(redisPort);
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.set("price", "1999");
      redis.set("tax-rate", "19");
    }
    Map<String, Object> catalog = createCatalog(Map.of());
    List<String> services = CheckoutShop.SERVICES;
    catalogEdit.accept(catalog);
    Path configuration = writeCatalog("cluster", catalog);
    startCluster(configuration);
    for (String name : services) {
      startInstrumented(name, listArguments(services.indexOf(name)));
    }
    IntStream.range(0, services.size()).forEach(index -> waitForPort(servicePort + index));
    return configuration;
  }

  private Map<String, Object> createEntry(int index, Map<String, String> environment) {
    List<String> command =
        Stream.concat(JAVA.stream(), listArguments(index).stream().map(String::valueOf)).toList();
    return Map.of("command", command, "port", servicePort + index, "env", environment);
  }

  private void raceUntil(String scenario, int firstAmount, int secondAmount, int balance) {
    awaitWhileRunning().until(() -> raceOrders(scenario, firstAmount, secondAmount) == balance);
  }

  /** Sends two concurrent checkouts for a new wallet, and returns its final balance. */
  private int raceOrders(String scenario, int firstAmount, int secondAmount) {
    int id = nextId++;
    URI uri = URI.create("http://127.0.0.1:" + servicePort + "/" + scenario + "/checkout/" + id);
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.set(scenario + ":" + id, Integer.toString(BALANCE));
      CompletableFuture<?> first = sendOrder(uri, firstAmount);
      if (firstAmount == CheckoutShop.OVERTAKEN_AMOUNT) {
        LockSupport.parkNanos(HEAD_START.toNanos());
      }
      CompletableFuture.allOf(first, sendOrder(uri, secondAmount)).join();
      return Integer.parseInt(redis.get(scenario + ":" + id));
    }
  }

  private CompletableFuture<?> sendOrder(URI uri, int amount) {
    return client.sendAsync(
        HttpRequest.newBuilder(uri)
            .POST(HttpRequest.BodyPublishers.ofString(Integer.toString(amount)))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  private JsonNode saveFindings() throws IOException {
    JsonNode findings = listFindings();
    Files.writeString(directory.resolve("findings.json"), findings.toPrettyString());
    return findings;
  }

  private static List<String> listKeys(JsonNode findings, String state) {
    return findings
        .valueStream()
        .filter(finding -> finding.required("state").asText().matches(state))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(key -> key.asText().split(":", 2)[0])
        .toList();
  }

  private String findReportId(String scenario) throws IOException {
    return listReproduced().stream()
        .filter(finding -> finding.required("resources").toString().contains("\"" + scenario + ":"))
        .findFirst()
        .orElseThrow()
        .required("id")
        .asText();
  }

  private List<String> listLiveServices(String scenario) throws IOException {
    return runRaceproof("show", findReportId(scenario), "--json", getApiOption())
        .findValue("live_services")
        .findValuesAsText("service");
  }

  private int rerunReport(String scenario, Path configuration) throws IOException {
    return getExitStatus(
        "replay", exportReport(scenario, configuration), "--config=" + configuration);
  }

  private Path exportReport(String scenario, Path configuration) throws IOException {
    Path bundle = directory.resolve(scenario + "-" + configuration.getFileName() + ".bundle");
    assertThat(
            getExitStatus("export", findReportId(scenario), "--output=" + bundle, getApiOption()))
        .isZero();
    return bundle;
  }

  private List<Object> listArguments(int index) {
    return List.of("-cp", CLASS_PATH, CheckoutShop.class.getName(), servicePort, index, redisPort);
  }

  @Override
  protected List<Object> listArguments() {
    return listArguments(0);
  }
}
