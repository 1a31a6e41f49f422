package io.raceproof.stores.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The private servers of one sandbox. Addresses that are known to reach one production store form a
 * group, which has one server and is named by its root address. Groups only grow. Not thread-safe.
 */
final class ServerTable {
  private final StoreEnvironment environment;
  private final Map<ServerKey, ServerKey> parents = new HashMap<>();
  private final Map<ServerKey, PrivateServer> serversByRoot = new LinkedHashMap<>();
  private final Set<ServerKey> connectedRoots = new HashSet<>();
  private boolean connectionsLost;

  ServerTable(StoreEnvironment environment) {
    this.environment = environment;
  }

  ServerKey findRoot(ServerKey address) {
    ServerKey parent = parents.get(address);
    return parent == null ? address : findRoot(parent);
  }

  Map<ServerKey, PrivateServer> getServersByRoot() {
    return new LinkedHashMap<>(serversByRoot);
  }

  /** Starts the server of {@code address} unless it is running. */
  PrivateServer obtainServer(StoreAddress address) throws IOException {
    ServerKey root = findRoot(ServerKey.of(address));
    PrivateServer server = serversByRoot.get(root);
    if (server == null) {
      server = StoreDrivers.getDriver(address.protocol()).startServer(address, environment);
      serversByRoot.put(root, server);
    }
    return server;
  }

  void markConnected(ServerKey address) {
    connectedRoots.add(findRoot(address));
  }

  /** Keeps the server of {@code first}, unless only that of {@code second} has clients. */
  void mergeGroups(ServerKey first, ServerKey second) throws IOException {
    boolean keepsSecond =
        !connectedRoots.contains(findRoot(first)) && connectedRoots.contains(findRoot(second));
    ServerKey kept = findRoot(keepsSecond ? second : first);
    ServerKey dropped = findRoot(keepsSecond ? first : second);
    if (!kept.equals(dropped)) {
      parents.put(dropped, kept);
      stopServer(dropped);
    }
  }

  void stopServer(ServerKey root) throws IOException {
    connectionsLost |= connectedRoots.remove(root);
    PrivateServer server = serversByRoot.remove(root);
    if (server != null) {
      server.close();
    }
  }

  /** Returns whether a server with clients has stopped since the previous call. */
  boolean takeConnectionLoss() {
    boolean lost = connectionsLost;
    connectionsLost = false;
    return lost;
  }
}
