package com.woodvale.harness;

import com.woodvale.util.Address;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Starts RabbitMQ on loopback, with its files in the data directory and its own port mapper. */
final class RabbitServer {
  // $1 is the AMQP port, $2 the distribution port and $3 the port mapper's.
  private static final String SCRIPT =
      """
   export HOME="$PWD/rabbitmq" ERL_EPMD_PORT="$3" RABBITMQ_NODENAME=fleet@localhost
   export RABBITMQ_NODE_IP_ADDRESS=127.0.0.1 RABBITMQ_NODE_PORT="$1" RABBITMQ_DIST_PORT="$2"
   export RABBITMQ_MNESIA_BASE="$HOME" RABBITMQ_LOG_BASE="$HOME" RABBITMQ_ENABLED_PLUGINS_FILE="$HOME/plugins"
   export RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2 -kernel inet_dist_use_interface {127,0,0,1}"
   rm -rf rabbitmq && mkdir rabbitmq && exec rabbitmq-server
   """;

  private RabbitServer() {}

  static void startServer(
      Address broker, ProcessGroup processes, Consumer<Address> waitUntilListening)
      throws IOException {
    Address portMapper = new Address(broker.host(), broker.port() + 2);
    String mapperPort = Integer.toString(portMapper.port());
    processes.startProcess(
        "epmd-" + mapperPort,
        List.of("epmd", "-address", broker.host(), "-port", mapperPort),
        Map.of());
    waitUntilListening.accept(portMapper);
    processes.startProcess(
        "rabbitmq-" + broker.port(),
        List.of(
            "sh",
            "-c",
            SCRIPT,
            "rabbitmq",
            Integer.toString(broker.port()),
            Integer.toString(broker.port() + 1),
            mapperPort),
        Map.of());
    waitUntilListening.accept(broker);
  }
}
