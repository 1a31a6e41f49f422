package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.OutsideWorkScenarios;
import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Work that leaves its trace clears no race, and a lease by the database's clock expires in a
 * rerun.
 */
class OutsideWorkIT extends SqlFixFixture {
  private static final List<String> HAND_OFFS =
      List.of(
          "list", "queue", "map", "set", "timer", "logged", "notify", "trigger", "socket", "file");
  private static final List<String> TWINS =
      List.of("list-fixed", "notify-fixed", "logged-fixed", "local", "pool", "cache");
  private static final String ROUTINES =
      """
    CREATE TABLE leases (id BIGINT PRIMARY KEY, expires TIMESTAMPTZ NOT NULL);
    CREATE TABLE t_logged_events (id BIGSERIAL PRIMARY KEY, order_id BIGINT NOT NULL);
    CREATE TABLE t_logged_fixed_events (id BIGSERIAL PRIMARY KEY, order_id BIGINT NOT NULL);
    CREATE FUNCTION has_ended(expires TIMESTAMPTZ) RETURNS boolean LANGUAGE sql STABLE RETURN expires < now();
    CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY charges; RETURN NEW; END';
    CREATE TRIGGER announce AFTER UPDATE ON t_trigger FOR EACH ROW EXECUTE FUNCTION announce();
    """;

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, OutsideWorkScenarios.class.getName(), servicePort, url);
  }

  @Test
  void clearsNeitherARepeatedHandOffNorAShortLease() throws Exception {
    List<String> scenarios =
        Stream.of(HAND_OFFS, TWINS, List.of("lease")).flatMap(List::stream).toList();
    String schema =
        formatForEach(
                scenarios,
                "CREATE TABLE t_%s (id BIGINT PRIMARY KEY, status TEXT NOT NULL, quantity INT NOT NULL);")
            + ROUTINES;
    Files.writeString(directory.resolve("shop.sql"), schema);
    Path bundle = directory.resolve("lease.bundle");
    try (StoreSet production =
        SqlFixture.createStores(Files.createDirectory(directory.resolve("servers")))) {
      url = LocalServers.startDatabase(production, "postgresql");
      try (Connection connection = DriverManager.getConnection(url, "root", "")) {
        connection
            .createStatement()
            .execute(
                schema
                    + formatForEach(
                        scenarios, "INSERT INTO t_%s VALUES (1, 'open', 20), (1000, 'open', 20);"));
      }
      startService(writeBuildConfiguration(""));
      // Loads the SQL parser.
      assertThat(sendRequest("local", 1).join()).isEqualTo(204);
      sendRequests(scenarios, 2);

      waitForVerdicts(List.of("lease"), TWINS, "refuted");
      assertThat(listDoubtedKeys())
          .containsAll(
              HAND_OFFS.stream().map(scenario -> "t_" + scenario + ":id=" + ENTITY_ID).toList())
          .noneMatch(key -> key.matches(".*(fixed|local|pool|cache).*"));
      String id = listReproduced().get(0).required("id").asText();
      assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
      stopCluster();
    }

    assertThat(rerunBundles(bundle, "1 hour")).as("log in %s", directory).isZero();
    assertThat(rerunBundles(bundle, "2 seconds")).isEqualTo(3);
    assertThat(rerunBundles(bundle, "2 seconds by routine")).isEqualTo(3);
    assertThat(rerunBundles(bundle, "minute")).isIn(1, 3);
  }

  private List<String> listDoubtedKeys() throws IOException {
    return listFindings()
        .valueStream()
        .filter(finding -> finding.required("state").asText().equals("inconclusive"))
        .filter(
            finding ->
                finding.required("reason").asText().contains("more often than in any serial order"))
        .flatMap(finding -> finding.required("resources").valueStream())
        .map(JsonNode::asText)
        .toList();
  }

  private static String formatForEach(List<String> scenarios, String format) {
    return scenarios.stream()
        .map(scenario -> String.format(format, scenario.replace('-', '_')))
        .collect(Collectors.joining("\n"));
  }
}
