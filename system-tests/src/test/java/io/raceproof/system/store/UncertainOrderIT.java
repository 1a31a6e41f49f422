package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.SqlFixScenarios;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.system.LocalServers;
import io.raceproof.system.sql.SqlFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A race is not cleared because clock uncertainty allows that its requests did not overlap. */
class UncertainOrderIT extends VerdictFixture {
  private static final String SCHEMA =
      "CREATE TABLE t_guard (id BIGINT PRIMARY KEY, on_hand INT NOT NULL, reserved INT NOT NULL);";

  private String url = "";

  @Test
  void provenRaceIsUndecidedWithUncertainClocks() throws Exception {
    Files.writeString(directory.resolve("shop.sql"), SCHEMA);
    Path bundle = directory.resolve("guard.bundle");
    Path configuration;
    try (StoreSet production =
        SqlFixture.createStores(Files.createDirectory(directory.resolve("servers")))) {
      url = LocalServers.startDatabase(production, "postgresql");
      try (Connection connection = DriverManager.getConnection(url, "root", "")) {
        connection
            .createStatement()
            .execute(SCHEMA + "INSERT INTO t_guard VALUES (1, 10, 5), (1000, 10, 5)");
      }
      configuration =
          writeConfiguration("cluster", Map.of("databases", Map.of("shop", "shop.sql")));
      startService(configuration);
      // Loads the SQL parser.
      assertThat(sendRequest("guard", 1).join()).isEqualTo(204);
      sendRequests(List.of("guard"), 2);
      waitForVerdicts(List.of("guard"), List.of(), "refuted");
      String id = listReproduced().get(0).required("id").asText();
      assertThat(getExitStatus("export", id, "--output=" + bundle, getApiOption())).isZero();
      stopCluster();
    }
    Candidate recorded = BundleFile.readBundle(bundle).candidate();

    for (Anomaly anomaly : List.of(recorded.witness().anomaly(), Anomaly.NONE)) {
      Verdict verdict =
          new UncertainClocks(Duration.ofMinutes(10), Duration.ZERO)
              .proveCandidate(recorded, anomaly, configuration);

      assertThat(verdict).as("%s", anomaly).isInstanceOf(Verdict.Inconclusive.class);
      assertThat(verdict.describeReason()).contains("whether the requests overlapped");
    }
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, SqlFixScenarios.class.getName(), servicePort, url);
  }
}
