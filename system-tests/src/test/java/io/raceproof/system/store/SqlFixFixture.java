package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.SqlFixScenarios;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the builds of {@link SqlFixScenarios} with the schema in shop.sql. */
abstract class SqlFixFixture extends VerdictFixture {
  String url = "";

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, SqlFixScenarios.class.getName(), servicePort, url);
  }

  final int rerunBundles(Path path, String build) throws IOException {
    return getExitStatus("replay", path, "--config=" + writeBuildConfiguration(build));
  }

  final Path writeBuildConfiguration(String build) throws IOException {
    return writeConfiguration(
        "build-" + build,
        Map.of("databases", Map.of("shop", "shop.sql"), "env", Map.of("BUILD", build)));
  }

  /** Holds the lock that {@code lockStatement} takes until both requests wait for it. */
  final void sendOverlappingRequests(String scenario, Connection connection, String lockStatement)
      throws SQLException {
    connection.createStatement().execute("BEGIN; " + lockStatement);
    List<CompletableFuture<Integer>> statuses =
        List.of(sendRequest(scenario, ENTITY_ID), sendRequest(scenario, ENTITY_ID));
    awaitWhileRunning().until(() -> countLockWaits(connection) == statuses.size());
    connection.createStatement().execute("COMMIT");
    assertThat(statuses).map(CompletableFuture::join).containsOnly(204);
  }

  private static int countLockWaits(Connection connection) throws SQLException {
    try (ResultSet rows =
        connection
            .createStatement()
            .executeQuery("SELECT count(*) FROM pg_locks WHERE NOT granted")) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
