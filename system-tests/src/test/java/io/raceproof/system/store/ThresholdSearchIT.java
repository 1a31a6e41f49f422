package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two requests far from a limit or a milestone clear its check only if it also holds there. */
class ThresholdSearchIT extends SqlFixFixture {
  private static final String SCHEMA =
      """
      CREATE TABLE t_rows (number BIGSERIAL PRIMARY KEY, id BIGINT NOT NULL);
      CREATE TABLE t_unlimited (number BIGSERIAL PRIMARY KEY, id BIGINT NOT NULL);
      CREATE TABLE t_distant (number BIGSERIAL PRIMARY KEY, id BIGINT NOT NULL);
      CREATE TABLE t_milestone (id BIGINT PRIMARY KEY, quantity INT NOT NULL);
      CREATE TABLE t_filtered (id BIGINT PRIMARY KEY, quantity INT NOT NULL);
      CREATE TABLE t_serialized (id BIGINT PRIMARY KEY, quantity INT NOT NULL);
      CREATE TABLE gifts (number BIGSERIAL PRIMARY KEY, id BIGINT NOT NULL);
      CREATE TABLE t_column (id BIGINT PRIMARY KEY, quantity INT NOT NULL);
      CREATE TABLE t_guarded (id BIGINT PRIMARY KEY, quantity INT NOT NULL);
      """;
  private static final String ROWS =
      """
      INSERT INTO t_milestone VALUES (1, 20), (1000, 20);
      INSERT INTO t_filtered VALUES (1, 20), (1000, 20);
      INSERT INTO t_serialized VALUES (1, 20), (1000, 20);
      INSERT INTO t_column VALUES (1, 20), (1000, 20);
      INSERT INTO t_guarded VALUES (1, 20), (1000, 20);
      """;

  @Test
  void refutesOnlyChecksThatHoldAtTheirThresholds() throws Exception {
    Files.writeString(directory.resolve("shop.sql"), SCHEMA);
    try (StoreSet production =
        SqlFixture.createStores(Files.createDirectory(directory.resolve("servers")))) {
      url = LocalServers.startDatabase(production, "postgresql");
      try (Connection connection = DriverManager.getConnection(url, "root", "")) {
        connection.createStatement().execute(SCHEMA + ROWS);
        startService(writeBuildConfiguration(""));
        for (String scenario :
            List.of(
                "rows",
                "unlimited",
                "column",
                "guarded",
                "distant",
                "milestone",
                "filtered",
                "serialized")) {
          // Parses the scenario's statements.
          assertThat(sendRequest(scenario, 1).join()).isEqualTo(204);
          sendOverlappingRequests(scenario, connection, "LOCK t_" + scenario + " IN SHARE MODE");
        }
      }

      waitForVerdicts(List.of(), List.of("unlimited", "guarded", "serialized"), "refuted");
      waitForVerdicts(
          List.of(), List.of("rows", "column", "distant", "milestone", "filtered"), "inconclusive");
      assertThat(listFindings().findValuesAsText("reason"))
          .filteredOn(reason -> reason.startsWith("If "))
          .map(reason -> reason.substring(0, reason.indexOf(',')))
          .containsOnly(
              "If t_rows:id=1000 starts at 4",
              "If t_column:id=1000 starts at 5",
              "If t_filtered:id=1000 starts at 28",
              "If t_milestone:id=1000 starts at 8");
      assertThat(listFindings().findValuesAsText("reason"))
          .anyMatch(reason -> reason.contains("The result changes at 49999"));
    }
  }
}
