package io.raceproof.sandbox.quiescence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class QuiescenceDetectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void waitsForWorkThatCrossesSocketsProcessesNewThreadsAndSafepoints() throws Exception {
    AtomicInteger completedCount = new AtomicInteger();
    ExecutorService threads = Executors.newCachedThreadPool();
    Process relay = new ProcessBuilder("cat").start();
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket sender = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket receiver = listener.accept()) {
      sender.setTcpNoDelay(true);
      startReading(
          threads,
          receiver.getInputStream(),
          () -> {
            relay.getOutputStream().write(0);
            relay.getOutputStream().flush();
          });
      startReading(
          threads,
          relay.getInputStream(),
          () -> {
            if (completedCount.get() % 100 == 0) {
              System.gc();
            }
            new Thread(completedCount::incrementAndGet).start();
          });
      QuiescenceDetector detector = new QuiescenceDetector();

      for (int sentCount = 1; sentCount <= 500; sentCount++) {
        sender.getOutputStream().write(0);

        assertThat(detector.awaitQuiescence(TIMEOUT))
            .as(() -> "running threads: " + detector.listRunningThreads())
            .isTrue();
        assertThat(completedCount).hasValue(sentCount);
      }
    } finally {
      relay.destroyForcibly().waitFor();
      threads.shutdownNow();
    }
  }

  @Test
  void busyChildPreventsQuiescenceUnlessExcluded() throws Exception {
    Process busyChild = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    try {
      QuiescenceDetector detector = new QuiescenceDetector();

      assertThat(detector.awaitQuiescence(Duration.ofMillis(300))).isFalse();
      assertThat(detector.listRunningThreads()).contains("sh");

      detector.setExcludedProcesses(Set.of(busyChild.pid()));

      assertThat(detector.awaitQuiescence(TIMEOUT)).isTrue();
    } finally {
      busyChild.destroyForcibly().waitFor();
    }
  }

  private interface ByteHandler {
    void handleByte() throws IOException;
  }

  private static void startReading(Executor threads, InputStream input, ByteHandler handler) {
    threads.execute(
        () -> {
          try {
            while (input.read() >= 0) {
              handler.handleByte();
            }
          } catch (IOException closedByTest) {
            // An earlier failure shows as a missing completion.
          }
        });
  }
}
