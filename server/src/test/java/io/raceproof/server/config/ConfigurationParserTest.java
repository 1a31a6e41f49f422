package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.config.Suppression;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigurationParserTest {
  private static final String SAMPLE =
      """
      services:
        inventory:
          command: [java, -jar, build/inventory.jar]
          env: {REDIS_ADDR: "127.0.0.1:6379", ZONE: 010, DEBUG: no}
          port: 8081
      dependencies:
        - match: "POST */v1/charges"
          kind: effect
          idempotency_key: field:orderId
          repeatable: true
      resources:
        - {keys: "ledger:*", kind: business}
      invariants:
        - {name: stock_not_negative, keys: "stock:*", expression: "int(value) >= 0"}
      suppressions:
        - {keys: "views:*", reason: approximate by design, expires: 2027-12-31}
      """;

  @TempDir Path directory;

  @Test
  void readsEverySection() throws IOException {
    Configuration configuration = parseText(SAMPLE);

    ServiceEntry entry = configuration.services().get("inventory");
    assertThat(entry.command()).containsExactly("java", "-jar", "build/inventory.jar");
    assertThat(entry.env())
        .isEqualTo(Map.of("REDIS_ADDR", "127.0.0.1:6379", "ZONE", "010", "DEBUG", "no"));
    assertThat(entry.port()).isEqualTo(8081);
    assertThat(entry.workingDirectory()).isEqualTo(directory.toString());
    assertThat(configuration.declarations().dependencies())
        .containsExactly(
            new Dependency(
                new Glob("POST"),
                new Glob("*/v1/charges"),
                Dependency.Kind.EFFECT,
                new Dependency.IdempotencyKey(Dependency.IdempotencyKey.Location.FIELD, "orderId"),
                true));
    assertThat(configuration.declarations().resources())
        .containsExactly(
            new ResourceDeclaration(new Glob("ledger:*"), ResourceDeclaration.Kind.BUSINESS));
    assertThat(configuration.declarations().invariants())
        .containsExactly(
            new Invariant("stock_not_negative", new Glob("stock:*"), "int(value) >= 0"));
    assertThat(configuration.suppressions())
        .containsExactly(
            new Suppression(
                new Glob("views:*"), "approximate by design", LocalDate.of(2027, 12, 31)));
  }

  @Test
  void ordinaryVariantsGiveTheSameResult() throws IOException {
    Configuration expected = parseText(SAMPLE);
    List<String> variants =
        List.of(
            "\uFEFF" + SAMPLE.replace("\n", "\r\n"),
            "---\n" + SAMPLE.replace("\n", "  \n\n") + "---\n",
            SAMPLE
                .replace("kind: effect", "Kind: EFFECT")
                .replace("POST", "post")
                .replace("idempotency_key", "idempotency-key")
                .replace("true", "Yes"),
            SAMPLE
                .replace("[java, -jar, build/inventory.jar]", "java -jar build/inventory.jar")
                .replace("8081", "'8081'"),
            "x-defaults: &defaults {port: 8081, command: [other]}\n"
                + SAMPLE.replace("port: 8081", "<<: *defaults"));
    for (String variant : variants) {
      assertThat(parseText(variant)).as(variant).isEqualTo(expected);
    }
    assertThat(parseBytes(SAMPLE.getBytes(StandardCharsets.UTF_16))).isEqualTo(expected);
    assertThat(parseText("{\n\t\"services\": {\n\t\t\"a\": {\"command\":[\"bin\\/a\"]}}}"))
        .isEqualTo(parseText("services: {a: {command: bin/a}}"));
    assertThat(parseText("# nothing yet\n")).isEqualTo(Configuration.EMPTY);
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rejectsAnAliasInsideItsOwnAnchor() {
    assertThatThrownBy(() -> parseText("services:\n  cart: &base\n    <<: *base\n"))
        .hasMessageEndingWith(":3: invalid YAML: the alias *base is inside the node that it names");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      port: 8081 | prot: 8081 | :5: services.inventory: unknown key 'prot'
      8081 | 80811 | :5: services.inventory.port: expected an integer from 1 to 65535, found '80811'
      port: 8081 | Env: {} | :5: services.inventory: key 'Env' repeats line 4
      port: 8081 | env: {} | :5: services.inventory: key 'env' repeats line 4
      command: | owner: | :3: services.inventory: required key 'command' is missing
      [java, -jar, build/inventory.jar] | java $OPTS | :3: services.inventory.command: no shell
      kind: effect | kind: efect | :8: dependencies[0].kind: expected one of effect, query, opaque
      "POST */v1/charges" | /v1/charges | :7: dependencies[0].match: expected a method and a glob
      field:orderId | body:id | :9: dependencies[0].idempotency_key: expected header:NAME or field:NAME
      "ledger:*" | *ledger | a value that starts with * needs quotes
      inventory.jar] | inventory.jar | :4: invalid YAML
      int(value) | int(valeu) | :14: invariants[0].expression:
      2027-12-31 | 01/02/2027 | :16: suppressions[0].expires: expected a date as YYYY-MM-DD
      """)
  void errorNamesTheLineAndTheCause(String original, String replacement, String message) {
    assertThatThrownBy(() -> parseText(SAMPLE.replace(original, replacement)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void rejectsOtherEncodingsAndOversizedInput() {
    assertThatThrownBy(() -> parseBytes("# café\n".getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("not valid UTF-8");
    assertThatThrownBy(() -> parseText(" ".repeat(TextFiles.MAX_FILE_BYTES + 1)))
        .hasMessageContaining("exceeds");
    assertThatThrownBy(() -> parseText("[".repeat(10_000))).hasMessageContaining("Nesting Depth");
  }

  @Test
  void fileOverridesTheLocalCatalog() throws IOException {
    LocalCatalog catalog = new LocalCatalog(directory.resolve("catalog"));
    String value = "tab\t delete\177 next-line\205 \uD83D\uDED2";
    catalog.writeEntry("inventory", List.of("other"), Map.of(), directory);
    catalog.writeEntry(
        "../orders",
        List.of("java", "a b"),
        Map.of("VALUE", value, "RACEPROOF_COLLECTORS", "host:1"),
        directory);

    Map<String, ServiceEntry> services =
        new ConfigurationSource(Files.writeString(directory.resolve("file.yaml"), SAMPLE), catalog)
            .getConfiguration()
            .services();

    assertThat(services.get("inventory").port()).isEqualTo(8081);
    assertThat(services.get("../orders").command()).containsExactly("java", "a b");
    assertThat(services.get("../orders").env()).isEqualTo(Map.of("VALUE", value));
  }

  @Test
  void reloadOfATruncatedFileKeepsTheConfiguration() throws IOException {
    Path file = Files.writeString(directory.resolve("file.yaml"), SAMPLE);
    ConfigurationSource source =
        new ConfigurationSource(file, new LocalCatalog(directory.resolve("catalog")));
    Files.writeString(file, "");

    assertThatThrownBy(source::reloadFiles).hasMessageContaining("has become empty");
    assertThat(source.getConfiguration()).isEqualTo(parseText(SAMPLE));
  }

  @Test
  void restartWithInvalidFilesUsesTheLastValidConfiguration() throws IOException {
    Path file = Files.writeString(directory.resolve("file.yaml"), SAMPLE);
    LocalCatalog catalog = new LocalCatalog(directory.resolve("catalog"));
    LastValidConfiguration copy = new LastValidConfiguration(directory, file, "token");
    ConfigurationSource first = new ConfigurationSource(file, catalog, copy);
    first.keepCopy();
    Files.writeString(file, "supressions: []");

    ConfigurationSource restarted = new ConfigurationSource(file, catalog, copy);

    assertThat(restarted.isValid()).isFalse();
    assertThat(restarted.getConfiguration()).isEqualTo(first.getConfiguration());
    assertThat(restarted.listWebhooks()).isEqualTo(first.listWebhooks());
    assertThat(new LastValidConfiguration(directory, file, "other token").readCopy()).isEmpty();
    assertThat(
            new LastValidConfiguration(directory, directory.resolve("other.yaml"), "token")
                .readCopy())
        .isEmpty();
    assertThat(new String(Files.readAllBytes(directory.resolve("last-configuration")), UTF_8))
        .doesNotContain("inventory");
    Files.writeString(file, "{}");
    assertThat(restarted.hasChanged()).isTrue();
  }

  private Configuration parseText(String text) throws IOException {
    return parseBytes(text.getBytes(UTF_8));
  }

  private Configuration parseBytes(byte[] bytes) throws IOException {
    return ConfigurationParser.parseFile(Files.write(directory.resolve("raceproof.yaml"), bytes))
        .configuration();
  }
}
