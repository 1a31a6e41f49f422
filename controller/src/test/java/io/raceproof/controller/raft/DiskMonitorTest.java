package io.raceproof.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
  private final AtomicLong nanos = new AtomicLong();
  private final DiskMonitor monitor = new DiskMonitor(nanos::get);

  @Test
  void requestsFailOnlyWhileAnFsyncHangs() throws IOException {
    monitor.probeDisk(
        () -> {
          nanos.set(DiskMonitor.MAX_SYNC_TIME.toNanos());
          assertThat(sendRequest()).hasSize(1);
          nanos.incrementAndGet();
          assertThatIOException().isThrownBy(this::sendRequest).withMessageContaining("fsync");
        });

    assertThat(sendRequest()).hasSize(1);
  }

  @Test
  void voterIsNotReadyWhileAnFsyncHangs() throws IOException {
    monitor.probeDisk(
        () -> {
          nanos.set(DiskMonitor.MAX_READY_SYNC_TIME.toNanos());
          assertThat(monitor.findReadinessProblem()).isEmpty();
          nanos.incrementAndGet();
          assertThat(monitor.findReadinessProblem()).isPresent();
        });

    assertThat(monitor.findReadinessProblem()).isEmpty();
  }

  @Test
  void voterIsNotReadyWhileWritesFail() throws IOException {
    assertThatIOException()
        .isThrownBy(
            () ->
                monitor.probeDisk(
                    () -> {
                      throw new IOException("No space left on device");
                    }));
    assertThat(monitor.findReadinessProblem()).get().asString().contains("No space left");

    monitor.probeDisk(() -> {});
    assertThat(monitor.findReadinessProblem()).isEmpty();
  }

  private byte[] sendRequest() throws IOException {
    return monitor
        .guardTransport((address, method, request, timeout) -> request)
        .sendRequest("follower", PeerMethod.APPEND_ENTRIES, new byte[1], Duration.ZERO);
  }
}
