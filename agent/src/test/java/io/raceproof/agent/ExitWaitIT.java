package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.example.jdk.LongPollApp;
import com.example.jdk.NativeSocketApp;
import com.example.jdk.SocketStateApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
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
            startApp(
                stalled,
                LongPollApp.class,
                client,
                "http://127.0.0.1:" + queue.getLocalPort() + "/jobs")) {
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

  @Test
  void serviceDoesNotSeeThatItsSocketsHaveEnded() throws IOException {
    try (ServerSocket stalled = new ServerSocket(0, 50, LOOPBACK);
        InstrumentedJvm jvm =
            startApp(stalled, SocketStateApp.class, String.valueOf(stalled.getLocalPort()))) {
      String[] ports = jvm.waitForLine("ports ").split(" ", -1);
      jvm.requestExit();
      for (String port : ports) {
        await().atMost(TIMEOUT).until(() -> isRefused(Integer.parseInt(port)));
      }
      assertThat(jvm.getOutput()).doesNotContain("raceproof: exiting");

      await().atMost(TIMEOUT).until(() -> !jvm.isAlive());
      assertThat(jvm.getOutput()).doesNotContain("state changed", "raceproof-agent:");
    }
  }

  @Test
  void nativeSocketsEndBeforeTheExitWaitsForACollector() throws IOException {
    String classPath =
        System.getProperty("java.class.path").replaceAll("[^:]*/grpc-[^/:]*\\.jar:?", "")
            + ":"
            + InstrumentedJvm.AGENT_TARGET.resolve("grpc-1.30.2/*");
    try (ServerSocket stalled = new ServerSocket(0, 50, LOOPBACK);
        ServerSocket dispatcher = new ServerSocket(0, 50, LOOPBACK);
        InstrumentedJvm jvm =
            startApp(
                stalled,
                classPath,
                NativeSocketApp.class,
                String.valueOf(dispatcher.getLocalPort()))) {
      int port = Integer.parseInt(jvm.waitForLine("port "));
      dispatcher.setSoTimeout((int) TIMEOUT.toMillis());
      try (Socket stream = dispatcher.accept()) {
        stream.setSoTimeout((int) TIMEOUT.toMillis());
        assertThat(stream.getInputStream().read()).isEqualTo('P');
        jvm.requestExit();
        stream.getInputStream().readAllBytes();
      }
      await().atMost(TIMEOUT).until(() -> isRefused(port));
      assertThat(jvm.getOutput()).doesNotContain("raceproof: exiting");

      await().atMost(TIMEOUT).until(() -> !jvm.isAlive());
      assertThat(jvm.getOutput()).doesNotContain("state changed", "Exception", "raceproof-agent:");
    }
  }

  private static boolean isRefused(int port) {
    return catchThrowable(() -> new Socket(LOOPBACK, port).close()) instanceof ConnectException;
  }

  private static InstrumentedJvm startApp(
      ServerSocket collector, Class<?> mainClass, String... arguments) throws IOException {
    return startApp(collector, System.getProperty("java.class.path"), mainClass, arguments);
  }

  private static InstrumentedJvm startApp(
      ServerSocket collector, String classPath, Class<?> mainClass, String... arguments)
      throws IOException {
    List<String> javaArguments =
        new ArrayList<>(
            List.of(
                "-Draceproof.collectors=127.0.0.1:" + collector.getLocalPort(),
                "-cp",
                classPath,
                mainClass.getName()));
    javaArguments.addAll(List.of(arguments));
    return new InstrumentedJvm(javaArguments);
  }
}
