package io.raceproof.system;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.server.local.Installation;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Databases and brokers on loopback, for tests and benchmarks. A broker also uses the two ports
 * after its own.
 */
public final class LocalServers {
  private LocalServers() {}

  /** Returns a command of {@code bin/lib/start-store}, whose usage describes the arguments. */
  public static List<String> buildStoreCommand(String store, int port, Object... arguments) {
    Path script = Installation.getCurrent().root().resolve("bin/lib/start-store");
    return Stream.concat(Stream.of(script, store, port), Stream.of(arguments))
        .map(Object::toString)
        .toList();
  }

  /** The broker runs from this JVM's class path. */
  public static List<String> buildKafkaCommand(Path directory, int port, int partitionCount) {
    return buildStoreCommand(
        "kafka",
        port,
        directory.resolve("kafka"),
        port + 1,
        System.getProperty("java.class.path"),
        "num.partitions=" + partitionCount);
  }

  public static int getEpmdPort(int brokerPort) {
    return brokerPort + 2;
  }

  /** Erlang's port mapper must listen on {@link #getEpmdPort} first. */
  public static List<String> buildRabbitCommand(Path directory, int port) {
    return buildStoreCommand(
        "rabbitmq", port, directory.resolve("rabbitmq"), port + 1, getEpmdPort(port));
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
