package io.raceproof.system;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Databases and brokers on loopback, for tests and benchmarks. A broker also uses the two ports
 * after its own.
 */
public final class LocalServers {
  /** Debian's wrapper in /usr/sbin changes the user, which loses access to the data directory. */
  private static final Path DEBIAN_RABBIT_SCRIPT = Path.of("/usr/lib/rabbitmq/bin/rabbitmq-server");

  private LocalServers() {}

  /** Each is a main class with its arguments. */
  public record KafkaCommands(List<String> format, List<String> start) {}

  public static KafkaCommands configureKafka(Path directory, int port, String extraProperties)
      throws IOException {
    String properties =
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
            .formatted(directory, port, port + 1);
    String file =
        Files.writeString(directory.resolve("kafka.properties"), properties + extraProperties)
            .toString();
    return new KafkaCommands(
        List.of("kafka.tools.StorageTool", "format", "--cluster-id=local", "--config", file),
        List.of("kafka.Kafka", file));
  }

  public static int getEpmdPort(int brokerPort) {
    return brokerPort + 2;
  }

  /** Erlang's port mapper must listen before RabbitMQ starts. */
  public static List<String> buildEpmdCommand(int brokerPort) {
    return List.of("epmd", "-address", "127.0.0.1", "-port", "" + getEpmdPort(brokerPort));
  }

  public static List<String> buildRabbitCommand(Path directory, int brokerPort) {
    return List.of(
        "env",
        "HOME=" + directory,
        "ERL_EPMD_PORT=" + getEpmdPort(brokerPort),
        "RABBITMQ_NODENAME=test@localhost",
        "RABBITMQ_NODE_IP_ADDRESS=127.0.0.1",
        "RABBITMQ_NODE_PORT=" + brokerPort,
        "RABBITMQ_DIST_PORT=" + (brokerPort + 1),
        "RABBITMQ_MNESIA_BASE=" + directory,
        "RABBITMQ_LOG_BASE=" + directory,
        "RABBITMQ_ENABLED_PLUGINS_FILE=" + directory.resolve("plugins"),
        "RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS=+S 2 -kernel inet_dist_use_interface {127,0,0,1}",
        Files.isExecutable(DEBIAN_RABBIT_SCRIPT)
            ? DEBIAN_RABBIT_SCRIPT.toString()
            : "rabbitmq-server");
  }

  public static SqlIdentity createIdentity(String product) {
    return new SqlIdentity(
        product.equals("postgresql") ? SqlDialect.POSTGRESQL : SqlDialect.MYSQL,
        "127.0.0.1:1",
        "shop");
  }

  /** Returns the JDBC URL. */
  public static String startDatabase(StoreSet stores, String product) throws IOException {
    var session = new SqlSession(new SqlSession.Server("", product, "", List.of(), 0), 0, false);
    int port =
        stores
            .prepareStore(
                new Operation(
                    Protocol.SQL,
                    createIdentity(product).toString(),
                    Bytes.EMPTY,
                    Bytes.EMPTY,
                    Completion.PENDING,
                    session.toBytes()))
            .privatePort();
    return "jdbc:"
        + product
        + "://127.0.0.1:"
        + port
        + "/shop"
        + "?allowMultiQueries=true"
        + (product.equals("mariadb") ? "&sslMode=disable" : "");
  }
}
