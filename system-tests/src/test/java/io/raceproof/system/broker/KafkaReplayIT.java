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
    startProcess("kafka", LocalServers.buildKafkaCommand(directory, brokerPort, 1));
  }
}
