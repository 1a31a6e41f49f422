package io.raceproof.sandbox.quiescence;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.ProcessTrees;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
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

  /** No process reports its activity, so the detector must find each from its entry threads. */
  @Test
  void waitsForWorkThatOtherJvmsHandFromThreadToThread() throws Exception {
    List<Process> relays =
        ProcessBuilder.startPipeline(List.of(buildRelayJvm(1), buildRelayJvm(1), buildRelayJvm(1)));
    try {
      QuiescenceDetector detector = new QuiescenceDetector();
      OutputStream input = relays.get(0).getOutputStream();
      assertThat(detector.awaitCompleteQuiescence(TIMEOUT)).isTrue();

      for (int sentCount = 1; sentCount <= 300; sentCount++) {
        input.write(0);
        input.flush();

        assertThat(detector.awaitQuiescence(TIMEOUT)).isTrue();
        assertThat(relays.get(2).getInputStream().available()).isEqualTo(sentCount);
      }
    } finally {
      relays.forEach(ProcessTrees::killTree);
    }
  }

  @Test
  void waitsForAChildWhoseOutputPipeIsFull() throws Exception {
    int outputLength = 300_000;
    Process child = buildRelayJvm(outputLength).start();
    AtomicInteger receivedCount = new AtomicInteger();
    try {
      startReading(
          task -> DaemonThreads.startThread("service-output", task),
          child.getInputStream(),
          receivedCount::incrementAndGet);
      QuiescenceDetector detector = new QuiescenceDetector();
      assertThat(detector.awaitCompleteQuiescence(TIMEOUT)).isTrue();

      for (int sentCount = 1; sentCount <= 20; sentCount++) {
        child.getOutputStream().write(0);
        child.getOutputStream().flush();

        assertThat(detector.awaitQuiescence(TIMEOUT)).isTrue();
        // The rest may be in the pipe, which holds 64 KiB, and in the reader's buffer.
        assertThat(receivedCount.get()).isGreaterThan(sentCount * outputLength - 80_000);
      }
    } finally {
      ProcessTrees.killTree(child);
    }
  }

  @Test
  void waitsUntilAnExitedChildIsReaped() throws Exception {
    QuiescenceDetector detector = new QuiescenceDetector();
    for (int attempt = 0; attempt < 50; attempt++) {
      Process child = new ProcessBuilder("cat").start();
      assertThat(detector.awaitQuiescence(TIMEOUT)).isTrue();

      child.getOutputStream().close();

      assertThat(detector.awaitQuiescence(TIMEOUT)).isTrue();
      assertThat(child.isAlive()).isFalse();
    }
  }

  private static ProcessBuilder buildRelayJvm(int outputLength) {
    return new ProcessBuilder(
        JdkTools.getPath("java"),
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        System.getProperty("java.class.path"),
        RelayProgram.class.getName(),
        Integer.toString(outputLength));
  }

  /** Answers each input byte with {@code arguments[0]} bytes, after a chain of hand-offs. */
  static final class RelayProgram {
    private RelayProgram() {}

    public static void main(String[] arguments) throws IOException {
      byte[] output = new byte[Integer.parseInt(arguments[0])];
      Executor pool = Executors.newFixedThreadPool(4);
      Runnable write =
          () -> {
            long endNanos = System.nanoTime() + ThreadLocalRandom.current().nextInt(500_000);
            while (System.nanoTime() < endNanos) {
              Thread.onSpinWait();
            }
            System.out.write(output, 0, output.length);
            System.out.flush();
          };
      for (int index = 0; System.in.read() >= 0; index++) {
        Executor last = index % 3 == 0 ? task -> new Thread(task).start() : pool;
        pool.execute(() -> pool.execute(() -> last.execute(write)));
      }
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
