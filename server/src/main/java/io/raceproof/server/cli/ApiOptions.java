package io.raceproof.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.finding.FindingDetail;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select a cluster, and requests to it. */
final class ApiOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--api",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:RACEPROOF_API:-127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402}",
      description =
          "Any node's API; several are tried in turn. Default: $RACEPROOF_API, or the local cluster on port 7400.")
  List<String> addresses = new ArrayList<>();

  @Mixin CredentialsOption credentialsOption = new CredentialsOption();

  private final Set<String> nodeUrls = new HashSet<>();
  private @Nullable NodeClient client;

  /** The address that answered last. It is tried first. */
  private String lastAddress = "";

  static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  byte[] fetchResource(String path) throws IOException {
    return sendRequest("GET", path, null);
  }

  ClusterStatus fetchStatus() throws IOException {
    return Json.decodeValue(fetchResource("status"), ClusterStatus.class);
  }

  /** Fetches a finding or a part of it, for which a node waits while its proof is minimized. */
  byte[] fetchFinding(String id, String suffix) throws IOException {
    return sendRequest(
        "GET",
        "findings/" + encodeSegment(id) + suffix,
        null,
        TIMEOUT.plus(FindingDetail.MINIMIZATION_TIMEOUT));
  }

  /**
   * Returns the query that makes a command apply at most once, and only if no other has changed its
   * target from now on. It is empty during an upgrade from an earlier release.
   */
  String fetchRevisionQuery() throws IOException {
    try {
      Long revision =
          Json.decodeValue(fetchResource("revision"), ApiRequests.Revision.class).revision();
      return revision == null ? "" : "?revision=" + revision;
    } catch (NoSuchElementException earlierRelease) {
      return "";
    }
  }

  /** {@code path} is relative to {@code /api/v1/}. */
  byte[] sendRequest(String method, String path, @Nullable Object body) throws IOException {
    return sendRequest(method, path, body, TIMEOUT);
  }

  byte[] sendRequest(String method, String path, @Nullable Object body, Duration timeout)
      throws IOException {
    if (client == null) {
      Credentials credentials = credentialsOption.getCredentials();
      client =
          new NodeClient(
              credentials,
              credentials != null && credentials.hasToken(TokenKind.ADMIN)
                  ? TokenKind.ADMIN
                  : TokenKind.READER);
    }
    var request =
        new NodeClient.Request(
            method,
            "/api/v1/" + path,
            body == null ? Bytes.EMPTY : Bytes.wrap(Json.encodeValue(body)),
            timeout);
    List<String> failures = new ArrayList<>();
    int unrelatedCount = 0;
    IOException firstError = null;
    for (String address :
        addresses.stream()
            .sorted(Comparator.comparing(each -> !each.equals(lastAddress)))
            .toList()) {
      String url = credentialsOption.parseApiUrl(address).toString();
      try {
        if (nodeUrls.contains(url)
            || isNode(client, url, Collections.min(List.of(timeout, TIMEOUT)))) {
          nodeUrls.add(url);
          byte[] response = client.sendRequest(url, request);
          lastAddress = address;
          return response;
        }
        failures.add(url + " is not a Raceproof node");
        unrelatedCount++;
      } catch (ConnectException e) {
        failures.add(e.getMessage());
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        // This node may be cut off from the controllers. Every request can be repeated.
        firstError = Objects.requireNonNullElse(firstError, e);
      }
    }
    if (firstError != null) {
      throw firstError;
    }
    String message =
        String.join("; ", failures)
            + ". Start a cluster with `raceproof cluster start`, or pass --api";
    if (unrelatedCount == addresses.size()) {
      throw new IllegalArgumentException(message);
    }
    throw new IOException(message);
  }

  /** An unrelated server may answer any path with status 200, even with plausible JSON. */
  private static boolean isNode(NodeClient client, String url, Duration timeout)
      throws IOException {
    try {
      return new String(
              client.sendRequest(url, NodeClient.Request.get("/openapi.yaml", timeout)), UTF_8)
          .contains("title: Raceproof");
    } catch (ConnectException | InterruptedIOException e) {
      throw e;
    } catch (IOException | NoSuchElementException errorResponse) {
      return false;
    }
  }
}
