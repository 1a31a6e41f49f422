package io.raceproof.images;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.testsupport.ImageLayout;
import io.raceproof.testsupport.ImageLayout.Blob;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pulls from a registry with a token service, which serves the fixture's layout. */
class RegistryRepositoryTest extends ImageFixture {
  private static final String LOGIN =
      Base64.getEncoder().encodeToString("worker:letmein".getBytes(UTF_8));
  private static SSLContext tls;

  private HttpsServer server;
  private String registry;
  private ImageName name;
  private Blob layer;
  private final Semaphore layerPermits = new Semaphore(Integer.MAX_VALUE - 1);
  private volatile boolean overloaded;
  private volatile boolean tokenOmitted;

  @BeforeAll
  static void createCertificate(@TempDir Path keyDirectory) throws Exception {
    Path file = keyDirectory.resolve("key.p12");
    Process keytool =
        new ProcessBuilder(
                JdkTools.getPath("keytool"),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-storepass",
                "password",
                "-keystore",
                file.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        KeyStore.getInstance(file.toFile(), "password".toCharArray()), "password".toCharArray());
    tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
  }

  @BeforeEach
  void startRegistry() throws IOException {
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.createContext("/", this::serveRequest);
    server.start();
    registry = "127.0.0.1:" + server.getAddress().getPort();
    name = ImageNames.parseName(registry + "/shop/stock", directory);
    layer = addLayer("a=1");
    layout.setTag(
        "latest",
        layout.addIndex(
            List.of(
                Map.entry("s390x", layout.addImage("s390x", "{}", List.of())),
                Map.entry(ImageLayout.ARCHITECTURE, addImage(layer)))));
    writeLogin(LOGIN);
  }

  @AfterEach
  void stopRegistry() {
    server.stop(0);
  }

  @Test
  void pullsThisMachinesImageWithTheDockerLogin() throws IOException {
    assertThat(pullLatest()).containsExactly("a=1");
  }

  @Test
  void usesTheLoginOfTheRepositorysProject() throws IOException {
    String other = Base64.getEncoder().encodeToString("billing:other".getBytes(UTF_8));
    Files.writeString(
        directory.resolve("config.json"),
        """
        {"auths": {"%1$s/billing": {"auth": "%2$s"}, "%1$s": {"auth": "%2$s"},
          "%1$s/shop/st": {"auth": "%2$s"}, "https://%1$s/shop/": {"auth": "%3$s"}}}"""
            .formatted(registry, other, LOGIN));

    assertThat(pullLatest()).containsExactly("a=1");
  }

  @Test
  void slowPullOutlastsItsCaller() throws IOException {
    layerPermits.drainPermits();
    cache.setPullTimeout(Duration.ofMillis(200));
    try {
      assertThatThrownBy(this::pullLatest)
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("has not finished");
    } finally {
      layerPermits.release();
    }

    cache.setPullTimeout(Duration.ofMinutes(1));
    assertThat(cache.obtainImage(name.withQualifier(layout.getManifest("latest").digest())))
        .extracting(image -> image.getRoot().resolve("a"))
        .matches(Files::exists);
  }

  @Test
  void missingOrRefusedLoginIsNamedWithoutThePassword() throws IOException {
    writeLogin(Base64.getEncoder().encodeToString("worker:outdated".getBytes(UTF_8)));
    assertLastingFailure(registry + " refused the login in " + directory.resolve("config.json"));

    Files.delete(directory.resolve("config.json"));
    assertLastingFailure(registry + " requires a login");

    Files.writeString(directory.resolve("config.json"), "{\"auths\": letmein}");
    assertLastingFailure("config.json is not a readable Docker configuration file");
  }

  @Test
  void changedOrMissingContentIsALastingFailure() throws IOException {
    Files.write(layout.getBlobFile(layer.digest()), createArchive("a=2"));
    assertLastingFailure(layer.digest() + " does not match");

    Files.delete(layout.getBlobFile(layer.digest()));
    assertLastingFailure(registry + " does not have it");

    Files.delete(layout.getBlobFile(layout.getManifest("latest").digest()));
    assertLastingFailure(registry + " does not have it");
  }

  @Test
  void unavailableRegistryIsATemporaryFailure() {
    overloaded = true;
    assertThatThrownBy(this::pullLatest)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("503");
  }

  @Test
  void replyWithoutATokenIsReportedWithoutTheIdentityToken() throws IOException {
    tokenOmitted = true;
    Files.writeString(
        directory.resolve("config.json"),
        "{\"auths\": {\"%s\": {\"auth\": \"%s\", \"identitytoken\": \"refresh-6f1d\"}}}"
            .formatted(registry, LOGIN));

    assertThatThrownBy(this::pullLatest)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageNotContaining("refresh-6f1d")
        .hasMessageContaining("gave no token")
        .hasNoCause();
  }

  /** The upper-case name reaches this test's server, and gets the rules of a remote registry. */
  @Test
  void remoteRegistryNeedsATrustedCertificateAndIsRetriedOnlyBriefly() {
    ImageName remote =
        new ImageName("LOCALHOST:" + server.getAddress().getPort() + "/shop/stock", "");

    assertThatThrownBy(() -> cache.resolveTag(remote))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("trust store");
  }

  private void assertLastingFailure(String message) {
    assertThatThrownBy(this::pullLatest)
        .isInstanceOf(ImageException.class)
        .hasMessageContaining(message)
        .hasMessageNotContainingAny("letmein", "outdated");
  }

  private List<String> pullLatest() throws IOException {
    return listContent(cache.obtainImage(name.withQualifier(cache.resolveTag(name))));
  }

  private void writeLogin(String login) throws IOException {
    Files.writeString(
        directory.resolve("config.json"),
        "{\"auths\": {\"%s\": {\"auth\": \"%s\"}}}".formatted(registry, login));
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    if (overloaded) {
      sendReply(exchange, 503, "{}".getBytes(UTF_8));
    } else if (path.equals("/token") && tokenOmitted) {
      sendReply(exchange, 200, "{}".getBytes(UTF_8));
    } else if (path.equals("/token")) {
      sendReply(
          exchange,
          ("Basic " + LOGIN).equals(authorization) ? 200 : 401,
          "{\"token\": \"granted\"}".getBytes(UTF_8));
    } else if (!"Bearer granted".equals(authorization)) {
      exchange
          .getResponseHeaders()
          .add(
              "WWW-Authenticate",
              "Bearer realm=\"https://" + registry + "/token\",service=\"test\"");
      sendReply(exchange, 401, "{}".getBytes(UTF_8));
    } else {
      String qualifier = path.substring(path.lastIndexOf('/') + 1);
      Path file =
          layout.getBlobFile(
              ImageName.isDigest(qualifier) ? qualifier : layout.getManifest(qualifier).digest());
      if (qualifier.equals(layer.digest())) {
        layerPermits.acquireUninterruptibly();
      }
      boolean found = Files.exists(file);
      sendReply(
          exchange, found ? 200 : 404, found ? Files.readAllBytes(file) : "{}".getBytes(UTF_8));
    }
  }

  private static void sendReply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
