package io.raceproof.system.broker;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.broker.RabbitScenarios;
import io.raceproof.system.LocalServers;
import java.io.IOException;

class RabbitReplayIT extends BrokerContract {
  RabbitReplayIT() {
    super(RabbitScenarios.class, RabbitScenarios.BUGS, RabbitScenarios.TWINS);
  }

  @Override
  void startBroker() throws IOException {
    assumeTrue(
        runProcess("rabbitmq", "sh", "-c", "command -v rabbitmq-server") == 0,
        "rabbitmq-server is not on PATH");
    startStore("epmd", LocalServers.getEpmdPort(brokerPort));
    waitForPort(LocalServers.getEpmdPort(brokerPort));
    startProcess("rabbitmq", LocalServers.buildRabbitCommand(directory, brokerPort));
  }
}
