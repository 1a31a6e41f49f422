package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.testsupport.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class ServerIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final InetSocketAddress address =
      InetSocketAddress.createUnresolved(UUID.randomUUID().toString(), 6379);
  private final ServerIdentity identity = ServerIdentity.of(address.toString());
  private final Semaphore connectPermits = new Semaphore(0);

  /** The id of the server to which the address leads a new connection. */
  private volatile String currentId = "1111111111111111";

  private volatile String previousId = "0000000000000000";

  @Test
  void nameIsProvisionalUntilTheFirstProbeIsAnswered() {
    ProbeRoute route = createRoute();
    identity.refreshName(route);
    assertThat(identity.isProvisional()).isTrue();

    connectPermits.release();

    waitForName(route);
    assertThat(identity.isProvisional()).isFalse();
  }

  @Test
  @KnownBug("redis-failover")
  void processThatStartsAfterAFailoverKnowsTheFormerName() {
    currentId = "4444444444444444";
    previousId = "3333333333333333";

    connectPermits.release();

    waitForName(createRoute());

    assertThat(identity.findFormerName()).isEqualTo(previousId);
  }

  @Test
  void probesFollowTheServicesNewConnectionToAnotherServer() {
    connectPermits.release(2);
    waitForName(createRoute());

    currentId = "2222222222222222";

    waitForName(createRoute());
    assertThat(identity.findFormerName()).isEqualTo("1111111111111111");
  }

  private void waitForName(ProbeRoute route) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              identity.refreshName(route);
              return identity.getName().equals(currentId);
            });
  }

  private ProbeRoute createRoute() {
    return new ProbeRoute(
        new ProbeRoute.Login(address, 0, List.of()), unused -> connectSocket(), System.nanoTime());
  }

  private Socket connectSocket() {
    connectPermits.acquireUninterruptibly();
    byte[] replies =
        ("$63\r\nmaster_replid:" + currentId + "\r\nmaster_replid2:" + previousId + "\r\n")
            .repeat(1000)
            .getBytes(StandardCharsets.US_ASCII);
    return new Socket() {
      @Override
      public InputStream getInputStream() {
        return new ByteArrayInputStream(replies);
      }

      @Override
      public OutputStream getOutputStream() {
        return OutputStream.nullOutputStream();
      }
    };
  }
}
