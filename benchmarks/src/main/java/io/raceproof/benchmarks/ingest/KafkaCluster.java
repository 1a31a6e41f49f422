package io.raceproof.benchmarks.ingest;

import io.netty.buffer.ByteBuf;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import picocli.CommandLine.Option;

/**
 * Real Kafka brokers with a separate KRaft controller. Each batch is one opaque record, sent
 * straight to its partition's leader and acknowledged by two replicas. Thread-safe.
 */
final class KafkaCluster implements BatchTarget {
  private static final String TOPIC = "batches";

  /** The last version that names topics instead of their ids. */
  private static final short PRODUCE_VERSION = 12;

  /** See journal/collector-performance.md for the settings that were tried. */
  static final class Options {
    @Option(
        names = "--kafka-partitions",
        paramLabel = "N",
        description = "Partitions per broker. Default: ${DEFAULT-VALUE}.")
    int partitionsPerBroker = 4;

    @Option(
        names = "--kafka-property",
        paramLabel = "NAME=VALUE",
        description = "Overrides a broker property.")
    List<String> properties = new ArrayList<>();
  }

  private final int brokerCount;
  private final int partitionCount;
  private final int basePort;
  private final List<ProcessHandle> brokerProcesses = new ArrayList<>();

  private KafkaCluster(int brokerCount, int partitionCount, int basePort) {
    this.brokerCount = brokerCount;
    this.partitionCount = partitionCount;
    this.basePort = basePort;
  }

  static KafkaCluster startNodes(
      JavaProcesses processes, int brokerCount, int basePort, Options options)
      throws IOException, InterruptedException {
    KafkaCluster cluster =
        new KafkaCluster(brokerCount, brokerCount * options.partitionsPerBroker, basePort);
    String classPath = System.getProperty("java.class.path");
    String clusterId = Uuid.randomUuid().toString();
    List<String> propertyFiles = new ArrayList<>();
    List<Process> formatters = new ArrayList<>();
    for (int id = 0; id <= brokerCount; id++) {
      Path directory = processes.getDirectory().resolve("kafka-" + id);
      String properties =
          cluster.formatProperties(id, directory)
              + (id == 0 ? "" : String.join("\n", options.properties));
      propertyFiles.add(
          Files.writeString(Path.of(directory + ".properties"), properties).toString());
      formatters.add(
          processes.startProcess(
              "format-" + id,
              classPath,
              List.of(
                  "kafka.tools.StorageTool",
                  "format",
                  "--cluster-id=" + clusterId,
                  "--config",
                  propertyFiles.get(id))));
    }
    processes.waitUntilReady(() -> formatters.stream().noneMatch(Process::isAlive));
    for (int id = 0; id <= brokerCount; id++) {
      Process process =
          processes.startProcess(
              "kafka-" + id,
              classPath,
              List.of(
                  "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                  "kafka.Kafka",
                  propertyFiles.get(id)));
      if (id > 0) {
        cluster.brokerProcesses.add(process.toHandle());
      }
    }
    cluster.createTopic(processes);
    return cluster;
  }

  List<ProcessHandle> getBrokerProcesses() {
    return brokerProcesses;
  }

  @Override
  public InetSocketAddress getAddress(int emitterIndex, int failureCount) {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), basePort + 1 + emitterIndex % brokerCount);
  }

  @Override
  public boolean mustStoreEveryBatch() {
    return false;
  }

  @Override
  public void writeBatch(ByteBuf output, int emitterIndex, long sequence, Bytes batch) {
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    data.topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(emitterIndex % partitionCount)
                            .setRecords(
                                MemoryRecords.withRecords(
                                    Compression.NONE,
                                    new SimpleRecord(
                                        System.currentTimeMillis(), batch.unwrap()))))));
    ByteBuffer request =
        new ProduceRequest(data, PRODUCE_VERSION)
            .serializeWithHeader(createHeader(Math.toIntExact(sequence)));
    output.writeInt(request.remaining()).writeBytes(request);
  }

  @Override
  public Reply readReply(byte[] body) {
    int correlationId = ByteBuffer.wrap(body).getInt();
    ProduceResponse response =
        (ProduceResponse)
            AbstractResponse.parseResponse(ByteBuffer.wrap(body), createHeader(correlationId));
    boolean stored =
        response.data().responses().iterator().next().partitionResponses().get(0).errorCode() == 0;
    return new Reply(stored ? Reply.Kind.ACKNOWLEDGED : Reply.Kind.REFUSED, correlationId);
  }

  private static RequestHeader createHeader(int correlationId) {
    return new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "bench", correlationId);
  }

  /** Followers fetch every 100 ms, which gives them the collectors' group commit. */
  private String formatProperties(int id, Path directory) {
    String common =
        """
        node.id=%d
        log.dirs=%s
        controller.quorum.voters=0@127.0.0.1:%d
        controller.listener.names=CONTROLLER
        listeners=%s://127.0.0.1:%d
        """
            .formatted(
                id, directory, basePort, id == 0 ? "CONTROLLER" : "PLAINTEXT", basePort + id);
    return common
        + (id == 0
            ? "process.roles=controller\n"
            : """
        process.roles=broker
        min.insync.replicas=2
        log.flush.interval.messages=1
        log.index.interval.bytes=1048576
        replica.fetch.min.bytes=4194304
        replica.fetch.max.bytes=8388608
        replica.fetch.wait.max.ms=100
        replica.socket.receive.buffer.bytes=-1
        socket.receive.buffer.bytes=-1
        socket.send.buffer.bytes=-1
        socket.listen.backlog.size=4096
        """);
  }

  private void createTopic(JavaProcesses processes) throws IOException, InterruptedException {
    Map<Integer, List<Integer>> replicas =
        IntStream.range(0, partitionCount)
            .boxed()
            .collect(
                Collectors.toMap(
                    partition -> partition,
                    partition ->
                        List.of(1 + partition % brokerCount, 1 + (partition + 1) % brokerCount)));
    try (Admin admin =
        Admin.create(Map.<String, Object>of("bootstrap.servers", "127.0.0.1:" + (basePort + 1)))) {
      processes.waitUntilReady(
          () ->
              admin
                  .describeCluster(new DescribeClusterOptions().timeoutMs(2000))
                  .nodes()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .handle((nodes, failure) -> failure == null && nodes.size() == brokerCount)
                  .join());
      admin.createTopics(List.of(new NewTopic(TOPIC, replicas))).all().get();
    } catch (ExecutionException e) {
      throw new IOException("cannot create the Kafka topic: " + e.getMessage(), e);
    }
  }
}
