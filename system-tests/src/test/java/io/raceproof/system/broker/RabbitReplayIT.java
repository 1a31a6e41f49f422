package io.raceproof.system.broker;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.broker.RabbitScenarios;
import io.raceproof.faulttest.cluster.Commands;
import java.io.IOException;

class RabbitReplayIT extends BrokerContract {
  RabbitReplayIT() {
    super(RabbitScenarios.class, RabbitScenarios.BUGS, RabbitScenarios.TWINS);
  }

  @Override
  void startBroker() throws IOException {
    assumeTrue(
        Commands.awaitExit(startProcess("rabbitmq", "sh", "-c", "command -v rabbitmq-server")) == 0,
        "rabbitmq-server is not on PATH");
    int epmdPort = brokerPort + 2;
    startProcess("epmd", "epmd", "-address", "127.0.0.1", "-port", epmdPort);
    waitForPort(epmdPort);
    startProcess(
        "rabbitmq",
        "env",
        "HOME=" + directory,
        "ERL_EPMD_PORT=" + epmdPort,
        "RABBITMQ_NODENAME=test@localhost",
        "RABBITMQ_NODE_IP_ADDRESS=127.0.0.1",
        "RABBITMQ_NODE_PORT=" + brokerPort,
        "RABBITMQ_DIST_PORT=" + (brokerPort + 1),
        "RABBITMQ_MNESIA_BASE=" + directory,
        "RABBITMQ_LOG_BASE=" + directory,
        "RABBITMQ_ENABLED_PLUGINS_FILE=" + directory.resolve("plugins"),
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2 -kernel inet_dist_use_interface {127,0,0,1}",
        "rabbitmq-server");
  }
}
