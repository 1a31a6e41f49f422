package io.raceproof.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.server.security.CredentialsGenerator;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionSetupTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  @Test
  void callsToAStalledPeerShareOneHandshakeButRaftHasItsOwn(@TempDir Path directory)
      throws IOException {
    NodeClient client =
        new NodeClient(
            CredentialsGenerator.createCredentials(directory.resolve("tls"), List.of()),
            TokenKind.PEER);
    // Like the kernel of a stopped process, it completes connections and answers nothing.
    try (ServerSocket stalled = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      String url = "https://127.0.0.1:" + stalled.getLocalPort();
      List<NodeClient.Exchange> exchanges = new ArrayList<>();
      for (int index = 0; index < 40; index++) {
        exchanges.add(
            client.startRequest(
                url, NodeClient.Request.post("/", new byte[1], LONG_TIMEOUT), /* urgent= */ false));
      }
      assertThatThrownBy(
              () ->
                  client.sendRequest(
                      url, PeerMethod.APPEND_ENTRIES, new byte[1], Duration.ofSeconds(1)))
          .isInstanceOf(ConnectException.class);
      exchanges.forEach(NodeClient.Exchange::abandonRequest);

      // Each 3 s for which this test is delayed allow one more.
      assertThat(countConnections(stalled)).isBetween(2, 10);
    }
  }

  @Test
  void waitingRequestTakesAConnectionThatBecomesIdle() throws Exception {
    ConnectionGate gate = new ConnectionGate(LONG_TIMEOUT);
    ConnectionGate.Permit running = gate.acquirePermit(() -> false);
    gate.recordConnection(running);
    assertThat(gate.acquirePermit(() -> false)).as("the second set-up").isNotNull();
    FutureTask<ConnectionGate.Permit> waiting =
        new FutureTask<>(() -> gate.acquirePermit(() -> false));
    new Thread(waiting).start();
    assertThatThrownBy(() -> waiting.get(200, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    gate.releasePermit(running, /* answered= */ true);

    assertThat(waiting.get(30, TimeUnit.SECONDS)).isNotNull();
  }

  @Test
  void lostSetupDelaysTheNextOnlyUntilItsTimeout() throws InterruptedException {
    ConnectionGate gate = new ConnectionGate(Duration.ofMillis(50));
    gate.acquirePermit(() -> false);

    assertThat(gate.acquirePermit(() -> false)).isNotNull();
  }

  private static int countConnections(ServerSocket server) throws IOException {
    int count = 0;
    try {
      for (; ; count++) {
        server.setSoTimeout(count < 2 ? 30_000 : 200);
        server.accept().close();
      }
    } catch (SocketTimeoutException none) {
      return count;
    }
  }
}
