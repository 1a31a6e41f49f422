package io.raceproof.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.HybridClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketTransportTest {
  @Test
  void hostThatDoesNotAnswerFailsTheConnection() throws IOException, InterruptedException {
    CountDownLatch failure = new CountDownLatch(1);
    List<Socket> clients = new ArrayList<>();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SocketTransport transport =
            new SocketTransport(
                1,
                Credentials.load(null),
                HybridClock.createSystemClock(),
                action -> failure.countDown())) {
      fillAcceptQueue(server, clients);

      transport.openConnection("127.0.0.1:" + server.getLocalPort(), 100);

      // The kernel's own timeout is two minutes.
      assertThat(failure.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      clients.forEach(SocketTransport::closeQuietly);
    }
  }

  /** Linux then drops each SYN, as a lost zone does. */
  private static void fillAcceptQueue(ServerSocket server, List<Socket> clients)
      throws IOException {
    try {
      while (true) {
        Socket client = new Socket();
        clients.add(client);
        client.connect(server.getLocalSocketAddress(), 500);
      }
    } catch (SocketTimeoutException expected) {
      // The queue is full.
    }
  }
}
