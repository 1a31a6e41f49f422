package io.raceproof.system.store;

import com.example.deployed.SqlFixScenarios;
import com.fasterxml.jackson.databind.JsonNode;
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
}
