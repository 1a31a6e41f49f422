package io.raceproof.system.broker;

import com.example.broker.KafkaScenarios;
import io.raceproof.system.LocalServers;
import java.io.IOException;

class KafkaReplayIT extends BrokerContract {
  KafkaReplayIT() {
    super(KafkaScenarios.class, KafkaScenarios.BUGS, KafkaScenarios.TWINS);
  }

  @Override
  void startBroker() throws IOException {
    LocalServers.KafkaCommands commands = LocalServers.configureKafka(directory, brokerPort, "");
    runProcess("kafka", JAVA, "-cp", CLASS_PATH, commands.format());
    startProcess("kafka", JAVA, "-cp", CLASS_PATH, commands.start());
  }
}
