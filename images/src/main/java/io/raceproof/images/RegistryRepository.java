package io.raceproof.images;

import com.google.api.client.http.HttpResponseException;
import com.google.cloud.tools.jib.api.Credential;
import com.google.cloud.tools.jib.api.DescriptorDigest;
import com.google.cloud.tools.jib.api.InsecureRegistryException;
import com.google.cloud.tools.jib.api.LogEvent;
import com.google.cloud.tools.jib.api.RegistryAuthenticationFailedException;
import com.google.cloud.tools.jib.api.RegistryException;
import com.google.cloud.tools.jib.api.RegistryUnauthorizedException;
import com.google.cloud.tools.jib.event.EventHandlers;
import com.google.cloud.tools.jib.http.FailoverHttpClient;
import com.google.cloud.tools.jib.http.ResponseException;
import com.google.cloud.tools.jib.image.json.ManifestTemplate;
import com.google.cloud.tools.jib.json.JsonTemplateMapper;
import com.google.cloud.tools.jib.registry.ManifestAndDigest;
import com.google.cloud.tools.jib.registry.RegistryClient;
import com.google.cloud.tools.jib.registry.credentials.DockerConfigCredentialRetriever;
import com.google.common.base.Throwables;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestException;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A repository of a registry. It reads the credentials only when the registry asks for them. As in
 * Docker, only a registry on loopback may use plain HTTP or an untrusted certificate.
 */
final class RegistryRepository implements ImageRepository {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryRepository.class);
  private static final Pattern LOOPBACK_REGISTRY =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3})(:\\d+)?");
  private static final int MAX_RETRY_COUNT = 2;

  private final String registry;
  private final String repository;
  private final Path dockerConfigFile;
  private final FailoverHttpClient http;
  private final RegistryClient.Factory clients;
  private RegistryClient client;
  private @Nullable Credential credential;
  private boolean loginAttempted;
  private int retryCount;

  private interface Request<T> {
    T send() throws IOException, RegistryException;
  }

  RegistryRepository(String repository, Path dockerConfigFile) {
    String[] parts = repository.split("/", 2);
    registry = parts[0];
    this.repository = repository;
    this.dockerConfigFile = dockerConfigFile;
    boolean loopback = LOOPBACK_REGISTRY.matcher(registry).matches();
    http = new FailoverHttpClient(loopback, loopback, this::limitRetries);
    clients =
        RegistryClient.factory(EventHandlers.NONE, registry, parts[1], http)
            .setUserAgent("raceproof");
    client = clients.newRegistryClient();
  }

  @Override
  public FetchedManifest fetchManifest(String qualifier) throws IOException {
    ManifestAndDigest<ManifestTemplate> result =
        sendRequest(() -> client.pullManifest(qualifier.isEmpty() ? "latest" : qualifier));
    return new FetchedManifest(
        result.getDigest().toString(),
        Manifest.decode(JsonTemplateMapper.toByteArray(result.getManifest())));
  }

  @Override
  public void copyBlob(String digest, OutputStream output) throws IOException {
    DescriptorDigest parsed;
    try {
      parsed = DescriptorDigest.fromDigest(digest);
    } catch (DigestException e) {
      throw new IllegalArgumentException("invalid digest " + digest, e);
    }
    sendRequest(() -> client.pullBlob(parsed, size -> {}, count -> {}).writeTo(output));
  }

  @Override
  public void close() throws IOException {
    http.shutDown();
  }

  private <T> T sendRequest(Request<T> request) throws IOException {
    try {
      return request.send();
    } catch (UncheckedIOException e) {
      throw new IOException(
          "the registry "
              + registry
              + " does not answer, or its CA is not in the JVM's trust store",
          e);
    } catch (IOException | RegistryException e) {
      // A blob's stream wraps the registry's error.
      Throwable failure =
          e instanceof IOException && e.getCause() instanceof RegistryException cause ? cause : e;
      if (failure instanceof RegistryUnauthorizedException refusal && !loginAttempted) {
        loginAttempted = true;
        return sendRequest(
            () -> {
              logIn(refusal.getHttpResponseException());
              return request.send();
            });
      }
      throw translateFailure(failure);
    }
  }

  private void logIn(HttpResponseException refusal) throws IOException, RegistryException {
    try {
      credential =
          DockerConfigCredentialRetriever.create(selectLoginKey(), dockerConfigFile)
              .retrieve(event -> LOG.debug("{}", event.getMessage()))
              .orElse(null);
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      // The parser's message may quote a password.
      throw new ImageException(
          dockerConfigFile + " is not a readable Docker configuration file",
          "write it again with `docker login " + registry + "`");
    }
    client = clients.setCredential(credential).newRegistryClient();
    client.authPullByWwwAuthenticate(
        Objects.requireNonNullElse(refusal.getHeaders().getAuthenticate(), "Basic"));
  }

  /** As a kubelet does, prefers the login with the longest path that contains the repository. */
  private String selectLoginKey() throws IOException {
    if (!Files.exists(dockerConfigFile)) {
      return registry;
    }
    return Json.MAPPER.readTree(dockerConfigFile.toFile()).path("auths").properties().stream()
        .map(Map.Entry::getKey)
        .filter(
            key ->
                getScope(key).contains("/") && (repository + "/").startsWith(getScope(key) + "/"))
        .max(Comparator.comparingInt(key -> getScope(key).length()))
        .orElse(registry);
  }

  private static String getScope(String loginKey) {
    return loginKey.replaceAll("^https?://|/$", "");
  }

  private IOException translateFailure(Throwable failure) {
    if (failure instanceof ImageException known) {
      return known;
    }
    int status =
        Throwables.getCausalChain(failure).stream()
            .filter(ResponseException.class::isInstance)
            .mapToInt(cause -> ((ResponseException) cause).getStatusCode())
            .findFirst()
            .orElse(0);
    if (failure instanceof RegistryUnauthorizedException
        || (failure instanceof RegistryAuthenticationFailedException
            && (status == 401 || status == 403))) {
      return new ImageException(
          "the registry "
              + registry
              + (credential == null
                  ? " requires a login, and there is none for it in "
                  : " refused the login in ")
              + dockerConfigFile,
          "give the worker credentials that may pull the repository, as with `docker login`");
    }
    if (status == 404) {
      return ImageException.ofMissingContent("the registry " + registry + " does not have it");
    }
    if (failure instanceof RegistryAuthenticationFailedException) {
      // Its message quotes the request's parameters, and its causes the token service's reply.
      return new IOException(
          "the token service of the registry "
              + registry
              + " gave no token"
              + (status == 0
                  ? " (" + Throwables.getRootCause(failure).getClass().getSimpleName() + ")"
                  : " (HTTP " + status + ")"));
    }
    String detail = String.valueOf(Throwables.getRootCause(failure).getMessage());
    if (failure instanceof InsecureRegistryException) {
      return new IOException(
          "the TLS connection to the registry %s failed (%s); its CA must be in the JVM's trust store"
              .formatted(registry, detail),
          failure);
    }
    return new IOException(
        "the request to the registry " + registry + " failed: " + detail, failure);
  }

  /** Jib retries a failed connection for 15 minutes, and has no setting for that. */
  private void limitRetries(LogEvent event) {
    if (event.getMessage().endsWith("will be retried") && ++retryCount > MAX_RETRY_COUNT) {
      throw new UncheckedIOException(new IOException(event.getMessage()));
    }
  }
}
