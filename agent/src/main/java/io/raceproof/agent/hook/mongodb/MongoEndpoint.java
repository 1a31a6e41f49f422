package io.raceproof.agent.hook.mongodb;

import com.mongodb.ServerAddress;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.TopologyVersion;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.unsupported.UnhookedUse;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.mongodb.model.MongoHints;
import io.raceproof.stores.mongodb.model.MongoKeys;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The server at the other end of a connection.
 *
 * @param identity equal for all clients of one deployment, whichever member and address they use
 * @param address {@code IP:PORT}
 */
record MongoEndpoint(String identity, String address, String hostName, SchemaReader schemas) {
  /** By connection factory, of which a client has one for each server. */
  private static final WeakIdentityMap<Object, SchemaReader> READERS = new WeakIdentityMap<>();

  /** Returns null for a server that a replay cannot stand in for. */
  static @Nullable MongoEndpoint describeServer(
      OwnConnection.Source source, ServerDescription description, Object stream)
      throws UnknownHostException {
    ServerAddress server = source.serverId().getAddress();
    if (isUnixSocket(server)) {
      new UnhookedUse("mongodb-unix-socket", "connection over a Unix socket").countUse();
      return null;
    }
    // In a sandbox, the address must be the one that prepareServer has named.
    InetAddress connected =
        AgentRuntime.getBackend().isReplay() ? null : StreamAddresses.findAddress(stream);
    MongoHints resolved =
        connected == null ? resolveAddress(server) : createHints(server, connected);
    String address = resolved.address();
    String identity =
        AgentRuntime.getBackend().isReplay() ? address : findIdentity(description, address);
    return new MongoEndpoint(
        identity,
        address,
        resolved.hostName(),
        READERS.computeIfAbsent(source.factory(), factory -> new SchemaReader()));
  }

  /** Blocks until the sandbox has started the server that stands in for {@code server}. */
  static void prepareServer(ServerAddress server) throws UnknownHostException {
    if (!isUnixSocket(server)) {
      MongoHints hints = resolveAddress(server);
      AgentRuntime.getBackend()
          .prepareStore(
              new Operation(
                  Protocol.MONGODB,
                  MongoKeys.formatStore(hints.address(), ""),
                  Bytes.EMPTY,
                  Bytes.EMPTY,
                  Completion.PENDING,
                  hints.toBytes()));
    }
  }

  private static boolean isUnixSocket(ServerAddress server) {
    return server.getHost().endsWith(".sock");
  }

  private static MongoHints resolveAddress(ServerAddress server) throws UnknownHostException {
    return createHints(server, InetAddress.getAllByName(server.getHost())[0]);
  }

  private static MongoHints createHints(ServerAddress server, InetAddress resolved) {
    String ipAddress = resolved.getHostAddress();
    return new MongoHints(
        ipAddress + ":" + server.getPort(),
        server.getHost().equals(ipAddress) ? "" : server.getHost(),
        "",
        Bytes.EMPTY,
        false);
  }

  /** Many sets have one name, and a set of one member is often at {@code localhost}. */
  static String findIdentity(ServerDescription description, String address) {
    if (description.getHosts().size() + description.getPassives().size() > 1) {
      Set<String> members = new TreeSet<>(description.getHosts());
      members.addAll(description.getPassives());
      return Long.toHexString(Hashing.hashText(description.getSetName() + members));
    } else if (description.isShardRouter()) {
      MongoContent.countUnwatched("races between the routers of a sharded cluster");
    }
    TopologyVersion version = description.getTopologyVersion();
    return version == null ? address : version.getProcessId().toHexString();
  }
}
