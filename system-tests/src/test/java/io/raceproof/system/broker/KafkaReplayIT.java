package io.raceproof.system.broker;

import com.example.broker.KafkaScenarios;
import io.raceproof.faulttest.cluster.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.Uuid;

class KafkaReplayIT extends BrokerContract {
  KafkaReplayIT() {
    super(KafkaScenarios.class, KafkaScenarios.BUGS, KafkaScenarios.TWINS);
  }

  @Override
  void startBroker() throws IOException {
    Path properties =
        Files.writeString(
            directory.resolve("kafka.properties"),
            """
        node.id=1
        process.roles=broker,controller
        log.dirs=%1$s/kafka
        listeners=PLAINTEXT://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%3$d
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        group.initial.rebalance.delay.ms=0
        log.cleaner.dedupe.buffer.size=2097152
        """
                .formatted(directory, brokerPort, brokerPort + 1));
    Commands.awaitExit(
        startProcess(
            "kafka",
            JAVA,
            "-cp",
            CLASS_PATH,
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + Uuid.randomUuid(),
            "--config",
            properties));
    startProcess("kafka", JAVA, "-cp", CLASS_PATH, "kafka.Kafka", properties);
  }
}
