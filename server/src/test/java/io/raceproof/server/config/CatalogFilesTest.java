package io.raceproof.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Catalogs that are included, imported or written by {@code run}. */
class CatalogFilesTest {
  private static final String MANIFESTS =
      """
      {kind: Namespace, metadata: {name: shop, labels: {team: team-shop}}}
      ---
      {kind: ConfigMap, metadata: {name: settings}, data: {LEVEL: "010", app.yaml: "a: b"}}
      ---
      {kind: Secret, metadata: {name: database}, data: {password: bGV0bWVpbg==}}
      ---
      kind: Deployment
      metadata: {name: orders-v1, namespace: shop}
      spec:
        template:
          spec:
            volumes: [{name: settings, configMap: {name: settings, items: [{key: app.yaml, path: app.yaml}]}}]
            containers:
              - {name: istio-proxy, image: example.com/proxy}
              - name: app
                image: example.com/shop/orders:1.2
                args: ["--level=$(LEVEL)"]
                ports: [{containerPort: 8080}]
                volumeMounts: [{name: settings, mountPath: /config/}, {name: agents, mountPath: /agents}]
                env:
                  - {name: OTEL_SERVICE_NAME, value: orders}
                  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                  - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
                  - {name: JAVA_TOOL_OPTIONS, value: "-javaagent:/agents/a.jar=x -javaagent:/app/b.jar"}
                  - {name: LEVEL, valueFrom: {configMapKeyRef: {name: settings, key: LEVEL}}}
                  - {name: PASSWORD, valueFrom: {secretKeyRef: {name: database, key: password}}}
      ---
      kind: List
      items:
        - kind: Pod
          metadata: {name: stock-0, labels: {raceproof.io/service: stock, owner: team-stock}}
          spec: {containers: [{name: app, image: "example.com/shop/stock:7", command: [start]}]}
      """;

  @TempDir Path directory;

  @Test
  void importsWorkloadsWithTheirSettingsAndWithoutSecrets() throws IOException {
    List<String> warnings = new ArrayList<>();
    String catalog =
        new ManifestImporter(List.of("owner", "team"), false, warnings::add)
            .importFiles(List.of(writeFile("manifests.yaml", MANIFESTS)));

    Map<String, ServiceEntry> services = loadText(catalog).getConfiguration().services();
    ServiceEntry orders = services.get("orders");
    assertThat(services).containsOnlyKeys("orders", "stock");
    assertThat(orders.image())
        .isEqualTo(
            new ImageEntry(
                new ImageName("example.com/shop/orders", "1.2"),
                true,
                null,
                Map.of("/config/app.yaml", "a: b"),
                Map.of(),
                List.of("/config")));
    assertThat(orders.command()).containsExactly("--level=010");
    assertThat(orders.env())
        .containsEntry("JAVA_TOOL_OPTIONS", " -javaagent:/app/b.jar")
        .containsEntry("POD_NAME", "orders-v1-0")
        .containsEntry("POD_INDEX", "0")
        .containsEntry("PASSWORD", ContainerSettings.SECRET_PLACEHOLDER);
    assertThat(orders.port()).isEqualTo(8080);
    assertThat(services.values())
        .map(ServiceEntry::owner)
        .containsExactly("team-shop", "team-stock");
    assertThat(services.get("stock").image())
        .isEqualTo(
            new ImageEntry(new ImageName("example.com/shop/stock", ""), false, null, Map.of()));
    assertThat(warnings).singleElement().asString().contains("Secret database");
  }

  @Test
  void importsBinaryDataAndResourceLimits() throws IOException {
    String manifests =
        """
        {kind: ConfigMap, metadata: {name: trust}, binaryData: {store.p12: MIL+/w==}}
        ---
        kind: Pod
        metadata: {name: cards}
        spec:
          volumes: [{name: trust, configMap: {name: trust}}]
          containers:
            - name: app
              image: example.com/cards
              resources: {limits: {cpu: 1500m, memory: 1.5Gi}}
              volumeMounts: [{name: trust, mountPath: /app/trust.p12, subPath: store.p12}]
              env:
                - {name: CPUS, valueFrom: {resourceFieldRef: {resource: limits.cpu}}}
                - {name: MIB, valueFrom: {resourceFieldRef: {resource: requests.memory, divisor: 1Mi}}}
        """;
    String catalog =
        new ManifestImporter(List.of(), false, warning -> {})
            .importFiles(List.of(writeFile("manifests.yaml", manifests)));

    ServiceEntry cards = loadText(catalog).getConfiguration().services().get("cards");

    assertThat(cards.env()).isEqualTo(Map.of("CPUS", "2", "MIB", "1536"));
    assertThat(cards.image().binaryFiles()).isEqualTo(Map.of("/app/trust.p12", "MIL+/w=="));
    assertThat(cards.image().volumes()).isEmpty();
  }

  @Test
  void reloadsIncludedFilesButNotOneThatIsBeingRewritten() throws IOException {
    writeFile("teams/a.yaml", "services: {a: {command: [java]}}");
    writeFile("teams/.hidden.yaml", "invalid");
    ConfigurationSource source = loadText("include: teams/*.yaml");
    assertThat(source.getConfiguration().services().get("a").workingDirectory())
        .isEqualTo(directory.resolve("teams").toString());
    assertThat(source.hasChanged()).isFalse();

    writeFile("teams/b.yaml", "services: {b: {image: example.com/b}}");
    assertThat(source.hasChanged()).isTrue();
    source.reloadFiles();
    writeFile("teams/a.yaml", "");

    assertThatIllegalArgumentException()
        .isThrownBy(source::reloadFiles)
        .withMessageContaining("a.yaml has become empty");
    assertThat(source.getConfiguration().services()).containsOnlyKeys("a", "b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {include: team.yaml, services: {a: {command: [x]}}} | services: {a: {command: [y]}} | team.yaml:1: services.a: the service is also defined at
      include: team.yaml | reporting: likely | team.yaml:1: unknown key
      include: absent/*.yaml | {} | absent does not exist
      include: absent.yaml | {} | cannot read
      services: {a: {image: "https://example.com/a"}} | {} | without a scheme
      services: {a: {command: [x], args: [y]}} | {} | only an entry with an `image`
      trace_url: javascript:{trace_id} | {} | an http or https URL
      """)
  void invalidFileIsNamed(String main, String team, String message) throws IOException {
    writeFile("team.yaml", team);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadText(main))
        .withMessageContaining(message);
  }

  @Test
  void runKeepsTheOtherCommandsOfAService() throws IOException {
    LocalCatalog catalog = new LocalCatalog(directory.resolve("catalog"));
    for (String jar : List.of("v1.jar", "v2.jar", "v2.jar")) {
      catalog.writeEntry("stock", List.of(jar), Map.of(), directory);
    }

    assertThat(loadText("{}").getConfiguration().services().get("stock").listBuilds())
        .flatMap(ServiceEntry::command)
        .containsExactly("v2.jar", "v1.jar");
  }

  @Test
  void directoryThatAppearsAfterItsPatternIsAChange() throws IOException {
    ConfigurationSource source = loadText("services: {}");
    writeFile("raceproof.yaml", "include: teams/*.yaml");
    assertThatIllegalArgumentException().isThrownBy(source::reloadFiles);
    assertThat(source.hasChanged()).isFalse();

    Files.createDirectory(directory.resolve("teams"));

    assertThat(source.hasChanged()).isTrue();
  }

  private ConfigurationSource loadText(String text) throws IOException {
    return new ConfigurationSource(
        writeFile("raceproof.yaml", text), new LocalCatalog(directory.resolve("catalog")));
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text);
  }
}
