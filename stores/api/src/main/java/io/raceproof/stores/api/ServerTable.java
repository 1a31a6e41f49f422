package io.raceproof.stores.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The private servers of one sandbox. Addresses that are known to reach one production store form a
 * group, which has one server and is named by its root address. Groups only grow.
 *
 * <p>A server that the current job has not used is <em>idle</em>. It keeps its clients'
 * connections, but counts as not started, and is empty when it is next obtained. Not thread-safe.
 */
final class ServerTable {
  private final StoreEnvironment environment;
  private final Map<ServerKey, ServerKey> parents = new HashMap<>();
  private final Map<ServerKey, PrivateServer> serversByRoot = new LinkedHashMap<>();
  private final Set<ServerKey> connectedRoots = new HashSet<>();
  private final Set<ServerKey> idleRoots = new HashSet<>();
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

  Map<ServerKey, PrivateServer> getActiveServers() {
    Map<ServerKey, PrivateServer> active = getServersByRoot();
    active.keySet().removeAll(idleRoots);
    return active;
  }

  List<PrivateServer> listIdleServers() {
    return idleRoots.stream().map(serversByRoot::get).toList();
  }

  /** Leaves active each server whose process a scan for quiescence could not skip. */
  void markServersIdle() {
    serversByRoot.forEach(
        (root, server) -> {
          if (server.findProcessId().isPresent()) {
            idleRoots.add(root);
          }
        });
  }

  /** Starts or activates the server of {@code address}, unless it is active. */
  PrivateServer obtainServer(StoreAddress address) throws IOException {
    ServerKey root = findRoot(ServerKey.of(address));
    PrivateServer server = serversByRoot.get(root);
    if (server == null) {
      ServerDriver driver = StoreDrivers.getDriver(address.protocol());
      PrivateServer started =
          environment.starts().runStart(() -> driver.startServer(address, environment));
      serversByRoot.put(root, started);
      return started;
    }
    return idleRoots.remove(root)
        ? environment.starts().runStart(() -> clearServer(server))
        : server;
  }

  private static PrivateServer clearServer(PrivateServer server) throws IOException {
    server.deriveSeed(List.of(), event -> false).resetStores();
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
    idleRoots.remove(root);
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
