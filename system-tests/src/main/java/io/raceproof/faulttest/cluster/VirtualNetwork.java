package io.raceproof.faulttest.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives each node a network namespace, and routes between them in the test's own private namespace,
 * where routing rules drop packets. The kernel removes it all when the test ends.
 */
public final class VirtualNetwork {
  /** The address of the test's clients. */
  public static final String CLIENT_ADDRESS = "10.99.0.1";

  private final Set<List<String>> activeRules = new HashSet<>();

  /** A network namespace, and the process that holds it. */
  record Host(String address, long holderPid) {
    List<Object> getCommandPrefix() {
      return List.of("nsenter", "--net", "--target", holderPid);
    }
  }

  VirtualNetwork() throws IOException {
    if (ProcessHandle.current().pid() != 1) {
      throw new IllegalArgumentException(
          "the test changes routes and mounts, so it must run in the namespaces that bin/fault-test creates");
    }
    Commands.runProgram("ip", "link", "set", "lo", "up");
    Commands.runProgram("ip", "address", "add", CLIENT_ADDRESS + "/32", "dev", "lo");
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
  }

  static String getHostAddress(int index) {
    return getSubnetPrefix(index) + "2";
  }

  Host addHost(int index) throws IOException {
    Process holder =
        Commands.buildProcess("unshare", "--net", "sh", "-c", "echo; exec sleep infinity").start();
    if (holder.getInputStream().read() != '\n') {
      throw new IOException("cannot create the network namespace of host " + index);
    }
    String link = "host" + index;
    String gateway = getSubnetPrefix(index) + "1";
    Host host = new Host(getHostAddress(index), holder.pid());
    List<Object> inside = new ArrayList<>(host.getCommandPrefix());
    inside.add("ip");
    Commands.runProgram(
        "ip",
        "link",
        "add",
        "name",
        link,
        "up",
        "type",
        "veth",
        "peer",
        "name",
        "uplink",
        "netns",
        holder.pid());
    Commands.runProgram("ip", "address", "add", gateway + "/32", "dev", link);
    Commands.runProgram(
        "ip", "route", "add", getHostAddress(index), "dev", link, "src", CLIENT_ADDRESS);
    Commands.runProgram(inside, "link", "set", "lo", "up");
    Commands.runProgram(inside, "link", "set", "dev", "uplink", "up");
    Commands.runProgram(inside, "address", "add", getHostAddress(index) + "/24", "dev", "uplink");
    Commands.runProgram(inside, "route", "add", "default", "via", gateway);
    return host;
  }

  /** Drops all packets in one direction. */
  public void dropPackets(String source, String destination) throws IOException {
    addRule(List.of("from", source, "to", destination, "blackhole"));
  }

  /**
   * Drops the packets of connections that {@code source} opened, but not of those that it accepted.
   */
  public void dropOutgoingConnections(String source, String destination) throws IOException {
    addRule(
        List.of(
            "from",
            source,
            "to",
            destination,
            "dport",
            Endpoints.API_PORT + "-" + Endpoints.DATA_PORT,
            "blackhole"));
  }

  void dropApiConnections(String source) throws IOException {
    addRule(List.of("from", source, "dport", Integer.toString(Endpoints.API_PORT), "blackhole"));
  }

  public void healPartitions() throws IOException {
    for (int index = 1; index <= activeRules.size(); index++) {
      Commands.runProgram("ip", "rule", "del", "priority", index);
    }
    activeRules.clear();
  }

  private void addRule(List<String> rule) throws IOException {
    if (activeRules.add(rule)) {
      Commands.runProgram("ip", "rule", "add", "priority", activeRules.size(), rule);
    }
  }

  private static String getSubnetPrefix(int index) {
    return "10.99." + (index + 1) + ".";
  }
}
