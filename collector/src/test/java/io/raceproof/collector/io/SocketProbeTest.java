package io.raceproof.collector.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.protocol.cluster.ProbeTarget;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SocketProbeTest {
  private static final long EMITTER_ID = 7;

  /** A closed port beside an open connection looks like a firewall that has begun to reject. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalIsFilteredOnlyIfTheHeldConnectionStaysOpen(boolean staysOpen) throws Exception {
    List<String> calls = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    LivenessProbe.Listener listener =
        new LivenessProbe.Listener() {
          @Override
          public void onAnswer() {
            calls.add("answer");
          }

          @Override
          public void onFiltered() {
            calls.add("filtered");
          }

          @Override
          public void onClose(boolean refused) {
            closed.complete(refused);
          }
        };
    try (EventLoopScheduler scheduler = new EventLoopScheduler();
        ThreadWorker resolver = new ThreadWorker("resolver", scheduler)) {
      ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
      CompletableFuture<Runnable> ending = new CompletableFuture<>();
      SocketProbe probe = new SocketProbe(scheduler, resolver, ending::complete);
      ProbeTarget target = new ProbeTarget(EMITTER_ID, "127.0.0.1:" + port.getLocalPort());
      scheduler.scheduleTask(0, () -> probe.openProbe(target, listener));
      try (Socket held = port.accept()) {
        port.close();
        new DataOutputStream(held.getOutputStream()).writeLong(EMITTER_ID);
        if (staysOpen) {
          scheduler.scheduleTask(0, ending.get());
        } else {
          held.shutdownOutput();
        }
        assertThat(closed.get()).isFalse();
      }
    }
    assertThat(calls).isEqualTo(staysOpen ? List.of("answer", "filtered") : List.of("answer"));
  }
}
