package io.raceproof.faulttest.load;

import io.raceproof.faulttest.cluster.Endpoints;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.api.ApiRequests;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.util.NoSuchElementException;

/** Sends commands with a revision, as docs/operations.md tells API clients to. Thread-safe. */
public final class RevisionClient {
  private final NodeClient client;

  public RevisionClient(Endpoints endpoints) {
    client = new NodeClient(endpoints.credentials(), TokenKind.ADMIN);
  }

  /** Returns a request with the current revision, of which any number of copies may be sent. */
  public NodeClient.Request prepareCommand(String host, String method, String path, Bytes body)
      throws IOException {
    NodeClient.Request query =
        NodeClient.Request.get("/api/v1/revision", ClusterObserver.REQUEST_TIMEOUT);
    Long revision;
    try {
      revision =
          Json.decodeValue(
                  client.sendRequest(Endpoints.formatApiUrl(host), query),
                  ApiRequests.Revision.class)
              .revision();
    } catch (NoSuchElementException earlierRelease) {
      revision = null;
    }
    if (revision == null) {
      throw new IOException(host + " has no revision before state format 5");
    }
    return new NodeClient.Request(
        method, path + "?revision=" + revision, body, ClusterObserver.REQUEST_TIMEOUT);
  }

  /** Returns whether {@code host} acknowledged {@code command}. */
  public boolean sendCommand(String host, NodeClient.Request command) {
    try {
      client.sendRequest(Endpoints.formatApiUrl(host), command);
      return true;
    } catch (IOException | NoSuchElementException | IllegalArgumentException failed) {
      return false;
    }
  }
}
