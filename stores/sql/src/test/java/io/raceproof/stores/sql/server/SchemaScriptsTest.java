package io.raceproof.stores.sql.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.config.ServiceEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchemaScriptsTest {
  @Test
  void migrationsRunInVersionOrderWithoutUndoScripts(@TempDir Path directory) throws IOException {
    for (String name :
        List.of(
            "R__views.sql", "V10__c.sql", "V2.1__b.SQL", "V2__a.sql", "U2__a.sql", "notes.txt")) {
      Files.createFile(directory.resolve(name));
    }
    assertThat(SchemaScripts.listScripts(createCatalog(directory, "."), "shop_1"))
        .map(script -> script.getFileName().toString())
        .containsExactly("V2__a.sql", "V2.1__b.SQL", "V10__c.sql", "R__views.sql");
    assertThat(SchemaScripts.listScripts(createCatalog(directory, "."), "billing")).isEmpty();
  }

  @Test
  void missingScriptIsNamed(@TempDir Path directory) {
    assertThatThrownBy(
            () -> SchemaScripts.listScripts(createCatalog(directory, "absent.sql"), "shop_1"))
        .hasMessageContaining("absent.sql");
  }

  @Test
  void onlyErrorsThatMayLoseAConstraintCount() {
    String harmless =
        "ERROR:  role \"shop\" does not exist\nERROR:  unrecognized configuration parameter \"transaction_timeout\"\n";
    String fatal = "ERROR:  extension \"btree_gist\" is not available";
    assertThat(SchemaScripts.findError(harmless)).isEmpty();
    assertThat(SchemaScripts.findError(harmless + fatal)).contains(fatal);
  }

  private static Map<String, ServiceEntry> createCatalog(Path directory, String script) {
    return Map.of(
        "orders",
        new ServiceEntry(
            List.of(),
            Map.of(),
            directory.toString(),
            null,
            null,
            Duration.ZERO,
            Map.of(),
            Map.of("shop_*", script)));
  }
}
