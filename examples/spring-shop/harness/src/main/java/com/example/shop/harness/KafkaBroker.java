package com.example.shop.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;

/** A single-node Kafka cluster on loopback. */
final class KafkaBroker {
  private KafkaBroker() {}

  static void runBroker(Path dataDirectory, int port, int controllerPort) throws IOException {
    String properties =
        """
        node.id=1
        process.roles=broker,controller
        log.dirs=%1$s/log
        listeners=PLAINTEXT://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%3$d
        num.partitions=3
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        group.initial.rebalance.delay.ms=0
        log.cleaner.dedupe.buffer.size=2097152
        """
            .formatted(dataDirectory, port, controllerPort);
    String file =
        Files.writeString(
                Files.createDirectories(dataDirectory).resolve("server.properties"), properties)
            .toString();
    StorageTool.execute(
        new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config", file}, System.out);
    Kafka.main(new String[] {file});
  }
}
