package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.faulttest.cluster.Release;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A rerun decides a fix that reads a column or a row which the recording lacks, or says how. */
class SqlFixRerunIT extends SqlFixFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t_version (id BIGINT PRIMARY KEY, quantity INT NOT NULL, version INT NOT NULL);
      CREATE TABLE t_guard (id BIGINT PRIMARY KEY, on_hand INT NOT NULL, reserved INT NOT NULL);
      CREATE TABLE t_flag (rank INT NOT NULL DEFAULT 0, id BIGINT PRIMARY KEY, quantity INT NOT NULL, exclusive BOOLEAN NOT NULL DEFAULT true, tier TEXT NOT NULL DEFAULT 'standard');
      CREATE TABLE t_claim (id BIGINT PRIMARY KEY, quantity INT NOT NULL, claimant TEXT);
      CREATE TABLE ranks (id BIGINT PRIMARY KEY, rank INT NOT NULL);
      CREATE TABLE sales (id BIGSERIAL PRIMARY KEY, rank INT NOT NULL);
      CREATE TABLE products (id BIGINT PRIMARY KEY);
      CREATE TABLE product_locks (id BIGINT PRIMARY KEY);
      CREATE TABLE t_lock (id BIGINT PRIMARY KEY REFERENCES products, quantity INT NOT NULL);
      """;
  private static final String ROWS =
      """
      INSERT INTO t_version VALUES (1, 20, 7), (1000, 20, 7);
      INSERT INTO t_guard VALUES (1000, 10, 5);
      INSERT INTO t_flag VALUES (37, 1000, 20, false, 'wholesale');
      INSERT INTO t_claim VALUES (1000, 20, NULL);
      INSERT INTO products VALUES (1000);
      INSERT INTO t_lock VALUES (1000, 20);
      """;

  @Test
  void clearsCorrectFixes() throws Exception {
    List<String> scenarios = List.of("version", "guard", "lock", "flag", "claim");
    exportBundles(scenarios);

    int exitStatus =
        runProcess(
            "replay",
            "env",
            "RACEPROOF_SANDBOX_LOG=jobs",
            Release.getCurrent().getScript(),
            "replay",
            directory.resolve("bundles"),
            "--config=" + writeBuildConfiguration("fixed"));

    assertThat(exitStatus).as("log in %s", directory).isZero();
    // No fix draws a random number, so only a clock boundary may repeat a search.
    assertThat(Files.readAllLines(directory.resolve("replay.log")))
        .filteredOn(line -> line.contains("SliceSearch - WHOLE"))
        .hasSizeBetween(scenarios.size(), 2 * scenarios.size());
  }

  @Test
  void clearsNoBrokenFix() throws Exception {
    Map<String, Path> bundlesByTable = exportBundles(List.of("version", "guard", "lock", "flag"));

    for (String table : List.of("t_version", "t_guard", "t_flag")) {
      assertThat(rerunBundles(bundlesByTable.get(table), "broken")).as(table).isEqualTo(3);
    }
    assertThat(rerunBundles(bundlesByTable.get("t_lock"), "absent-row")).isEqualTo(3);
    checkRemedies(bundlesByTable.get("t_lock"));
  }

  @Test
  void clearsNoLockThatExemptsATier() throws Exception {
    Path flagBundle = exportBundles(List.of("flag")).get("t_flag");

    assertThat(
            List.of(
                "tier-filter",
                "tier-text",
                "tier-number",
                "tier-wildcard",
                "tier-table",
                "tier-locking",
                "tier-assigned",
                "tier-filtered",
                "entity-release"))
        .allSatisfy(build -> assertThat(rerunBundles(flagBundle, build)).isEqualTo(3));
  }

  @Test
  void clearsLocksThatReadATier() throws Exception {
    Path flagBundle = exportBundles(List.of("flag")).get("t_flag");

    assertThat(List.of("entity-lock", "entity-refusal", "copied-rank"))
        .allSatisfy(build -> assertThat(rerunBundles(flagBundle, build)).isZero());
  }

  /** Proves the races of {@code scenarios} on the racy build, and returns the bundles by table. */
  private Map<String, Path> exportBundles(List<String> scenarios) throws Exception {
    Files.writeString(directory.resolve("shop.sql"), SCHEMA);
    Path bundleDirectory = Files.createDirectory(directory.resolve("bundles"));
    Map<String, Path> bundlesByTable = new HashMap<>();
    try (StoreSet production =
        SqlFixture.createStores(Files.createDirectory(directory.resolve("servers")))) {
      url = LocalServers.startDatabase(production, "postgresql");
      try (Connection connection = DriverManager.getConnection(url, "root", "")) {
        connection.createStatement().execute(SCHEMA + ROWS);
      }
      startService(writeBuildConfiguration(""));
      // Loads the SQL parser.
      assertThat(sendRequest("version", 1).join()).isEqualTo(204);
      sendRequests(scenarios, 2);
      waitForVerdicts(scenarios, List.of(), "refuted");
      for (JsonNode finding : listReproduced()) {
        String id = finding.required("id").asText();
        Path bundle = bundleDirectory.resolve(id + ".bundle");
        assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
        bundlesByTable.put(
            finding.required("resources").path(0).asText().split(":", -1)[0], bundle);
      }
      stopCluster();
    }
    return bundlesByTable;
  }

  /** Applies each remedy that a rerun prints, until it decides. */
  private void checkRemedies(Path bundle) throws IOException {
    Path noServices = Files.writeString(directory.resolve("empty.yaml"), "services: {}");
    assertUndecided(bundle, noServices, "services: {scenarios: {command:");
    assertUndecided(
        bundle,
        writeConfiguration("no-schema", Map.of("env", Map.of("BUILD", "broken"))),
        "set `services.scenarios.databases.shop` to a dump of its schema");
    Path configuration = writeBuildConfiguration("broken");
    assertUndecided(bundle, configuration, "to a dump with the rows of product_locks");

    Files.writeString(
        directory.resolve("shop.sql"), SCHEMA + "INSERT INTO product_locks VALUES (1000);");

    assertThat(getExitStatus("replay", bundle, "--config=" + configuration)).isZero();
  }

  private void assertUndecided(Path bundle, Path configuration, String remedy) throws IOException {
    Files.delete(directory.resolve("raceproof.log"));
    assertThat(getExitStatus("replay", bundle, "--config=" + configuration)).isEqualTo(3);
    assertThat(directory.resolve("raceproof.log")).content().contains(remedy);
  }
}
