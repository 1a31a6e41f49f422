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

  private static final String UPLINK = "uplink";
  private static final int PERMANENT_PRIORITY = 30_000;

  private final Set<List<String>> activeRules = new HashSet<>();

  /** A network namespace, the router's link to it, and the process that holds it. */
  public record Host(String address, String link, long holderPid) {
    public List<Object> getCommandPrefix() {
      return List.of("nsenter", "--net", "--target", holderPid);
    }
  }

  public VirtualNetwork() throws IOException {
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

  /** Returns the router's address on the link to a host. Clients may bind to it. */
  public static String getGatewayAddress(int index) {
    return getSubnetPrefix(index) + "1";
  }

  public Host addHost(int index) throws IOException {
    Process holder =
        Commands.buildProcess("unshare", "--net", "sh", "-c", "echo; exec sleep infinity").start();
    if (holder.getInputStream().read() != '\n') {
      throw new IOException("cannot create the network namespace of host " + index);
    }
    String link = "host" + index;
    String gateway = getGatewayAddress(index);
    Host host = new Host(getHostAddress(index), link, holder.pid());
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
        UPLINK,
        "netns",
        holder.pid());
    Commands.runProgram("ip", "address", "add", gateway + "/32", "dev", link);
    Commands.runProgram(
        "ip", "route", "add", getHostAddress(index), "dev", link, "src", CLIENT_ADDRESS);
    Commands.runProgram(inside, "link", "set", "lo", "up");
    Commands.runProgram(inside, "link", "set", "dev", UPLINK, "up");
    Commands.runProgram(inside, "address", "add", getHostAddress(index) + "/24", "dev", UPLINK);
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

  /** Drops all packets from the clients' {@code port}, for the rest of the test. */
  public void silenceClientPort(int port) throws IOException {
    Commands.runProgram(
        "ip",
        "rule",
        "add",
        "priority",
        PERMANENT_PRIORITY,
        List.of("from", CLIENT_ADDRESS, "sport", port, "blackhole"));
  }

  /** Drops the packets from the clients' {@code port} to {@code destination}. */
  public void dropClientPackets(int port, String destination) throws IOException {
    addRule(
        List.of(
            "from",
            CLIENT_ADDRESS,
            "sport",
            Integer.toString(port),
            "to",
            destination,
            "blackhole"));
  }

  void dropApiConnections(String source) throws IOException {
    addRule(List.of("from", source, "dport", Integer.toString(Endpoints.API_PORT), "blackhole"));
  }

  /** Drops {@code percent} of the packets from and to {@code node} at random. Thread-safe. */
  public void setPacketLoss(NodeProcess node, int percent) throws IOException {
    dropReceivedPackets(List.of(), node.getHost().link(), percent);
    dropReceivedPackets(node.getHost().getCommandPrefix(), UPLINK, percent);
  }

  /** Limits each direction of the link of {@code node}, with a queue of 200 ms. */
  public void limitBandwidth(NodeProcess node, int kilobitsPerSecond) throws IOException {
    changeQueues(
        node.getHost(),
        "replace",
        List.of("tbf", "rate", kilobitsPerSecond + "kbit", "burst", "16k", "latency", "200ms"));
  }

  public void restoreBandwidth(NodeProcess node) throws IOException {
    changeQueues(node.getHost(), "del", List.of());
  }

  public void healPartitions() throws IOException {
    for (int index = 1; index <= activeRules.size(); index++) {
      Commands.runProgram("ip", "rule", "del", "priority", index);
    }
    activeRules.clear();
  }

  private static void changeQueues(Host host, String verb, List<String> discipline)
      throws IOException {
    Commands.runProgram("tc", "qdisc", verb, "dev", host.link(), "root", discipline);
    Commands.runProgram(
        host.getCommandPrefix(), "tc", "qdisc", verb, "dev", UPLINK, "root", discipline);
  }

  /** Drops at the receiver, because TCP notices a drop in its own stack and resends at once. */
  private static void dropReceivedPackets(List<Object> commandPrefix, String link, int percent)
      throws IOException {
    Commands.runProgram(
        commandPrefix,
        "nft",
        """
        add table ip %1$s
        flush table ip %1$s
        add chain ip %1$s loss { type filter hook prerouting priority 0; }
        add rule ip %1$s loss iifname %1$s %2$s drop
        """
            .formatted(link, percent == 100 ? "" : "numgen random mod 100 < " + percent));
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
