package io.raceproof.benchmarks.ingest;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.collector.io.Addresses;
import io.raceproof.collector.io.DataTls;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import io.raceproof.server.local.ClusterPlan;
import io.raceproof.server.local.Installation;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.rpc.NodeClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.CredentialsGenerator;
import io.raceproof.server.security.TokenKind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Raceproof cluster without sandbox workers, as its emitters and its API see it. Thread-safe. */
public final class RaceproofCluster implements BatchTarget {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final List<String> controllerUrls;
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final @Nullable Credentials credentials;
  private final @Nullable SslContext tlsContext;
  private final String emitterToken;
  private final NodeClient reader;
  private final List<ProcessHandle> collectorProcesses = new ArrayList<>();

  public RaceproofCluster(
      List<String> controllerUrls, List<String> dataAddresses, @Nullable Credentials credentials)
      throws IOException {
    this.controllerUrls = controllerUrls;
    for (String address : dataAddresses) {
      addresses.add(Addresses.resolveAddress(address));
    }
    this.credentials = credentials;
    tlsContext =
        credentials == null ? null : DataTls.createClientContext(credentials.loadTrustManagers());
    emitterToken = credentials == null ? "" : credentials.readToken(TokenKind.EMITTER);
    reader = new NodeClient(credentials, TokenKind.READER);
  }

  /** Starts one controller process and {@code collectorCount} collector processes. */
  static RaceproofCluster startNodes(
      JavaProcesses processes, int collectorCount, int basePort, boolean tls) throws IOException {
    Path configurationFile =
        Files.writeString(processes.getDirectory().resolve("raceproof.yaml"), "services: {}\n");
    Credentials credentials =
        tls
            ? CredentialsGenerator.createCredentials(
                processes.getDirectory().resolve("credentials"), List.of())
            : null;
    RaceproofCluster cluster =
        new RaceproofCluster(
            List.of((tls ? "https" : "http") + "://127.0.0.1:" + basePort),
            IntStream.rangeClosed(1, collectorCount)
                .mapToObj(index -> "127.0.0.1:" + (basePort + ClusterPlan.DATA_PORT_OFFSET + index))
                .toList(),
            credentials);
    Path serverDirectory = Installation.getCurrent().root().resolve("server/target");
    for (int index = 0; index <= collectorCount; index++) {
      String id = "node-" + index;
      Process process =
          processes.startProcess(
              id,
              serverDirectory + "/raceproof-server.jar:" + serverDirectory + "/lib/*",
              Stream.concat(
                      Stream.of(
                          "io.raceproof.server.cli.Main",
                          "node",
                          "--id=" + id,
                          "--roles=" + (index == 0 ? "controller" : "collector"),
                          "--data-dir=" + processes.getDirectory().resolve(id),
                          "--config=" + configurationFile,
                          "--api-port=" + (basePort + index),
                          "--data-port=" + (basePort + ClusterPlan.DATA_PORT_OFFSET + index),
                          "--failure-domain=" + id,
                          "--controllers=node-0=127.0.0.1:" + basePort),
                      Stream.ofNullable(credentials)
                          .map(files -> "--credentials=" + files.directory()))
                  .toList());
      if (index > 0) {
        cluster.collectorProcesses.add(process.toHandle());
      }
    }
    processes.waitUntilReady(() -> cluster.countAcceptingCollectors() == collectorCount);
    return cluster;
  }

  /** Returns the collectors that this program started. */
  public List<ProcessHandle> getCollectorProcesses() {
    return collectorProcesses;
  }

  public String getEmitterToken() {
    return emitterToken;
  }

  public ClusterStatus getStatus() throws IOException {
    IOException failure = new IOException("none of " + controllerUrls + " returned a status");
    for (String url : controllerUrls) {
      try {
        return Json.decodeValue(
            reader.sendRequest(url, NodeClient.Request.get("/api/v1/status", REQUEST_TIMEOUT)),
            ClusterStatus.class);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  ReplayQueue connectReplayQueue() {
    return new ControlClient(new NodeClient(credentials, TokenKind.PEER), controllerUrls, null)
        .createProxy(ReplayQueue.class, REQUEST_TIMEOUT);
  }

  @Override
  public InetSocketAddress getAddress(int emitterIndex, int failureCount) {
    // One collector's emitters must not all fail over to the same other one.
    long position =
        failureCount == 0 ? emitterIndex : Hashing.combineHashes(emitterIndex, failureCount);
    return addresses.get(Math.floorMod(position, addresses.size()));
  }

  @Override
  public @Nullable SslContext findTlsContext() {
    return tlsContext;
  }

  public EmitterSettings createEmitterSettings(Origin origin) {
    return new EmitterSettings(
        origin,
        addresses.stream()
            .map(address -> address.getHostString() + ":" + address.getPort())
            .toList(),
        credentials == null ? null : credentials.directory(),
        EmitterSettings.DEFAULT_BUFFER_BYTES);
  }

  @Override
  public void writeHello(ByteBuf output, Origin origin, long startMicros) {
    output.writeBytes(
        FrameCodec.encodeFrame(new Frame.Hello(origin, startMicros, 0, emitterToken)));
  }

  @Override
  public void writeBatch(ByteBuf output, int emitterIndex, long sequence, Bytes batch) {
    output.writeBytes(FrameCodec.encodeFrame(new Frame.BatchData(batch)));
  }

  @Override
  public Reply readReply(byte[] body) {
    Frame frame = FrameCodec.decodeBody(new ByteReader(body, 0, body.length));
    if (frame instanceof Frame.Rejected rejected) {
      throw new IllegalStateException(rejected.reason());
    }
    if (frame instanceof Frame.Ack ack) {
      return new Reply(Reply.Kind.ACKNOWLEDGED, ack.sequence());
    }
    return frame instanceof Frame.Refused refused
        ? new Reply(Reply.Kind.REFUSED, refused.sequence())
        : new Reply(Reply.Kind.OTHER, 0);
  }

  private long countAcceptingCollectors() {
    try {
      return getStatus().nodes().stream()
          .filter(node -> node.ingestion() != null && node.ingestion().refusalReason().isEmpty())
          .count();
    } catch (IOException notReady) {
      return 0;
    }
  }
}
