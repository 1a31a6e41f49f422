package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.example.jdk.LongPollApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExitWaitIT {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest
  @ValueSource(strings = {"socket", "channel", "resetting-socket", "resetting-channel"})
  void longPollEndsBeforeTheExitWaitsForACollector(String client) throws IOException {
    try (ServerSocket stalled = new ServerSocket(0, 50, LOOPBACK);
        ServerSocket queue = new ServerSocket(0, 50, LOOPBACK);
        InstrumentedJvm jvm =
            new InstrumentedJvm(
                List.of(
                    "-Draceproof.collectors=127.0.0.1:" + stalled.getLocalPort(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    LongPollApp.class.getName(),
                    client,
                    "http://127.0.0.1:" + queue.getLocalPort() + "/jobs"))) {
      queue.setSoTimeout((int) TIMEOUT.toMillis());
      try (Socket poll = queue.accept()) {
        poll.setSoTimeout((int) TIMEOUT.toMillis());
        assertThat(poll.getInputStream().read()).isEqualTo('G');
        jvm.requestExit();
        Throwable failure = catchThrowable(poll.getInputStream()::readAllBytes);
        if (client.startsWith("resetting")) {
          assertThat(failure).hasMessageContaining("reset");
        } else {
          assertThat(failure).isNull();
        }
      }
      assertThat(jvm.getOutput()).doesNotContain("raceproof: exiting");

      await().atMost(TIMEOUT).until(() -> !jvm.isAlive());
      assertThat(jvm.getOutput()).doesNotContain("Exception", "raceproof-agent:");
    }
  }
}
