package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.deployed.CanaryShop;
import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.json.Json;
import io.raceproof.testsupport.ImageLayout;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.args.ClientPauseMode;

/** Two releases of one service run side by side, and the worker has only their images. */
class ImageReplayIT extends ServiceFixture {
  /** Lists the files that a JVM needs: its modules, its libraries and theirs. */
  private static final String JRE_SCRIPT =
      """
      set -e
      mkdir -p "$2/jre" && cd "$1"
      cp -RL bin conf lib "$2/jre" 2>/dev/null || test -x "$2/jre/bin/java"
      rm -f "$2"/jre/lib/src.zip "$2"/jre/lib/ct.sym
      ldd bin/java lib/server/libjvm.so lib/libzip.so lib/libnio.so lib/libinstrument.so |
        grep -o '/[^ :]* (0x' | cut -d' ' -f1 | grep -v "^$1" | sort -u | xargs cp -L --parents -t "$2"
      """;

  private final HttpClient client = HttpClient.newHttpClient();
  private final int canaryPort = servicePort + 1;
  private final int redisPort = servicePort + 2;

  @Test
  void provesARaceBetweenTwoImagesAndClearsItOnOne() throws IOException {
    ImageLayout layout = new ImageLayout(directory.resolve("stock"));
    assertThat(
            runProcess(
                "jre",
                "sh",
                "-c",
                JRE_SCRIPT,
                "sh",
                System.getProperty("java.home"),
                directory.resolve("base")))
        .isZero();
    ImageLayout.Blob jre = addLayer(layout, "base");
    String stable = layout.setTag("v1", addImage(layout, jre, "v1"));
    String canary = layout.setTag("v2", addImage(layout, jre, "v2"));
    layout.setTag("current", layout.getManifest("v1"));
    Path configuration = writeCatalog();
    Files.writeString(directory.resolve("redis-port"), Integer.toString(redisPort));
    startStore("redis", redisPort);
    startCluster(configuration);
    startInstrumented("stock", listArguments("v1", servicePort, "shop/stock@" + stable));
    startInstrumented("stock", listArguments("v2", canaryPort, "mirror.example.com:5000/stock:v2"));
    List.of(redisPort, servicePort, canaryPort).forEach(this::waitForPort);

    // The leader may replay a second race after the tag has moved, and that proof would pin v1.
    sendOneRace();
    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> !listReproduced().isEmpty());

    String id = listReproduced().get(0).required("id").asText();
    Path bundle = directory.resolve("race.bundle");
    assertThat(getExitStatus("export", id, "--output", bundle, getApiOption())).isZero();
    assertThat(BundleFile.readBundle(bundle).proof().liveServices())
        .map(Origin::buildDigest)
        .map(build -> BuildId.parse(build).qualifier())
        .containsExactlyInAnyOrder(stable, canary);

    layout.setTag("current", layout.getManifest("v2"));
    awaitWhileRunning()
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> getState(id).equals("fixed"));

    stopCluster();
    String catalogOption = "--config=" + configuration;
    assertThat(getExitStatus("replay", bundle, catalogOption, "--recorded")).isEqualTo(1);
    assertThat(
            getExitStatus(
                "replay",
                bundle,
                catalogOption,
                "--recorded",
                "--image=stock=" + directory.resolve("stock") + ":v1"))
        .isZero();
  }

  @Override
  protected List<Object> listArguments() {
    return List.of();
  }

  private List<Object> listArguments(String release, int port, String image) {
    Path application = directory.resolve(release).resolve("app");
    return List.of(
        "-Draceproof.image=" + image,
        "-cp",
        application + ":" + application + "/lib/*",
        CanaryShop.class.getName(),
        port,
        directory.resolve("redis-port"));
  }

  private Path writeCatalog() throws IOException {
    Map<String, Object> entry =
        Map.of(
            "image", "oci:stock:current",
            "args", List.of(servicePort, "/etc/shop/redis-port"),
            "files", Map.of("/etc/shop/redis-port", redisPort));
    return Files.write(
        directory.resolve("raceproof.json"),
        Json.encodeValue(Map.of("services", Map.of("stock", entry))));
  }

  private ImageLayout.Blob addImage(ImageLayout layout, ImageLayout.Blob jre, String release)
      throws IOException {
    Path application = directory.resolve(release).resolve("app");
    String className = CanaryShop.class.getName().replace('.', '/') + ".class";
    Files.createDirectories(application.resolve(className).getParent());
    Files.copy(
        CanaryShop.class.getResourceAsStream("/" + className), application.resolve(className));
    Files.writeString(
        application.resolve("Release.class"), release.equals("v1") ? "lock" : "mutex");
    Path libraries = Files.createDirectory(application.resolve("lib"));
    for (String element : CLASS_PATH.split(File.pathSeparator, -1)) {
      if (element.matches(
          ".*/(jedis|commons-pool2|slf4j-api|gson|json|redis-authx-core)-\\d[^/]*\\.jar")) {
        Files.copy(Path.of(element), libraries.resolve(Path.of(element).getFileName()));
      }
    }
    return layout.addImage(
        ImageLayout.ARCHITECTURE,
        """
        {"Entrypoint": ["java", "-cp", ".:lib/*", "%s"], "Cmd": ["unused"],
         "Env": ["PATH=/jre/bin"], "WorkingDir": "/app"}
        """
            .formatted(CanaryShop.class.getName()),
        List.of(jre, addLayer(layout, release)));
  }

  private ImageLayout.Blob addLayer(ImageLayout layout, String name) throws IOException {
    Path archive = directory.resolve(name + ".tar");
    assertThat(runProcess("tar", "tar", "-C", directory.resolve(name), "-cf", archive, "."))
        .isZero();
    return layout.addBlob(Files.readAllBytes(archive));
  }

  /** Redis holds the first command of each request until both have sent theirs. */
  private void sendOneRace() {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      redis.mset("stock:1", "50", "stock:2", "50", "stock:1000", "50");
      // Each instance loads its classes before the race.
      assertThat(List.of(sendRequest(servicePort, 1), sendRequest(canaryPort, 2)))
          .map(CompletableFuture::join)
          .containsOnly(204);
      redis.clientPause(TIMEOUT.toMillis(), ClientPauseMode.WRITE);
      List<CompletableFuture<Integer>> statuses =
          List.of(sendRequest(servicePort, 1000), sendRequest(canaryPort, 1000));
      awaitWhileRunning().until(() -> redis.info("clients").contains("blocked_clients:2"));
      redis.clientUnpause();
      assertThat(statuses).map(CompletableFuture::join).containsOnly(204);
    }
  }

  private CompletableFuture<Integer> sendRequest(int port, int id) {
    URI uri = URI.create("http://127.0.0.1:" + port + "/buy/" + id);
    return client
        .sendAsync(
            HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build(),
            HttpResponse.BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }

  private String getState(String id) throws IOException {
    return listFindings()
        .valueStream()
        .filter(finding -> finding.required("id").asText().equals(id))
        .map((JsonNode finding) -> finding.required("state").asText())
        .findFirst()
        .orElseThrow();
  }
}
