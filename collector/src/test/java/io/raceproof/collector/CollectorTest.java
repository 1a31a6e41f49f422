package io.raceproof.collector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raceproof.collector.simulation.InMemoryController;
import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.io.LoopbackPorts;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import io.raceproof.protocol.witness.Candidate;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs collectors and emitters on real sockets and files. */
class CollectorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Origin ORIGIN = new Origin(1, "stock", "stock-1", "build");

  @TempDir Path directory;
  private final List<Candidate> candidates = new CopyOnWriteArrayList<>();
  private final InMemoryController controller =
      new InMemoryController(() -> System.currentTimeMillis() * 1000, candidates::add);
  private final List<Collector> collectors = new ArrayList<>();

  @AfterEach
  void stopCollectors() throws IOException {
    for (Collector collector : collectors) {
      collector.close();
    }
  }

  @Test
  void findsARaceThatWasAcknowledgedByACollectorThatThenStopped() throws IOException {
    int port = startCollector("first", "");
    startCollector("second", "");
    startCollector("third", "");
    List<Event> events = emitRace(port);
    collectors.get(0).close();
    waitForCandidate(events);
  }

  @Test
  void findsARaceAgainFromTheLogAfterAllCollectorsRestart() throws IOException {
    int port = startCollector("first", "");
    startCollector("second", "");
    List<Event> events = emitRace(port);
    waitForCandidate(events);
    stopCollectors();
    candidates.clear();
    startCollector("second", "");
    waitForCandidate(events);
  }

  @Test
  void rejectsInvalidFramesWithTheirCause() throws IOException {
    int port = startCollector("first", "secret");
    assertThat(exchangeFrame(port, FrameCodec.encodeFrame(new Frame.Hello(ORIGIN, 0, 0, "wrong"))))
        .isEqualTo(new Frame.Rejected("the emitter token is wrong"));
    assertThat(exchangeFrame(port, FrameCodec.encodeFrame(new Frame.BatchData(Bytes.EMPTY))))
        .isEqualTo(new Frame.Rejected("unexpected BatchData frame before the hello"));
    assertThat(exchangeFrame(port, ByteBuffer.allocate(4).putInt(0, 1 << 20)))
        .isEqualTo(new Frame.Rejected("frame length 1048576 is not between 1 and 16384"));
  }

  @Test
  void requiresTokensAndTlsOutsideLoopback() {
    assertThatThrownBy(() -> new DataPort(new InetSocketAddress(0), "", "", null))
        .hasMessageContaining("is not loopback");
  }

  private int startCollector(String id, String token) throws IOException {
    int port = LoopbackPorts.findFreePort();
    Member member =
        new Member(id, collectors.size() + 1, Set.of(Role.COLLECTOR), id, "", "127.0.0.1:" + port);
    DataPort dataPort =
        new DataPort(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), token, token, null);
    collectors.add(
        Collector.start(
            new CollectorOptions(
                member, dataPort, directory.resolve(id), CollectorSettings.DEFAULT),
            controller,
            controller));
    return port;
  }

  /** Returns the events of a lost update once they are acknowledged. */
  private static List<Event> emitRace(int port) throws IOException {
    try (Emitter emitter =
        Emitter.start(new EmitterSettings(ORIGIN, List.of("127.0.0.1:" + port)))) {
      HybridClock clock = emitter.getBuffer().getClock();
      long startMicros = clock.readMicros();
      List<TraceBuilder> traces =
          List.of(
              new TraceBuilder(1, startMicros, "POST /reserve"),
              new TraceBuilder(2, startMicros, "POST /reserve"));
      IntFunction<TraceBuilder.Step> steps =
          step ->
              new TraceBuilder.Step(
                  ORIGIN,
                  Label.of(step),
                  step == 0 ? startMicros : clock.readMicros(),
                  clock.readMicros());
      List<Event> events = new ArrayList<>();
      traces.forEach(
          trace -> events.add(trace.createCommand(steps.apply(1), "stock:7", AccessType.READ)));
      traces.forEach(
          trace -> events.add(trace.createCommand(steps.apply(2), "stock:7", AccessType.WRITE)));
      traces.forEach(trace -> events.add(trace.createMessage(EventKind.ENTRY, steps.apply(0))));
      events.forEach(emitter.getBuffer()::emitEvent);
      await().atMost(TIMEOUT).until(() -> emitter.getLedger().acknowledged() == 8);
      return events;
    }
  }

  private void waitForCandidate(List<Event> events) {
    await().atMost(TIMEOUT).until(() -> !candidates.isEmpty());
    assertThat(candidates.get(0).missingEvidence()).isEmpty();
    assertThat(candidates.get(0).traces())
        .flatMap(Trace::events)
        .containsExactlyInAnyOrderElementsOf(events);
  }

  private static Frame exchangeFrame(int port, ByteBuffer request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(request.array(), request.arrayOffset(), request.limit());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return FrameCodec.decodeBody(new ByteReader(Bytes.wrap(input.readNBytes(input.readInt()))));
    }
  }
}
