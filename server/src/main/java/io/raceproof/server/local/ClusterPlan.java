package io.raceproof.server.local;

import com.sun.management.OperatingSystemMXBean;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.security.Credentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, ports and command lines of a cluster on this machine. Node {@code i} has the API port
 * {@code basePort + i} and the data port {@code basePort + 50 + i}. The last node is the sandbox
 * worker.
 *
 * @param nodeArguments further arguments of {@code raceproof node}
 */
public record ClusterPlan(
    Path configurationFile,
    int collectorCount,
    int basePort,
    @Nullable Credentials credentials,
    List<String> nodeArguments) {
  public static final int PORT_COUNT = 100;
  public static final int DATA_PORT_OFFSET = PORT_COUNT / 2;
  private static final String HOST = "127.0.0.1";

  public ClusterPlan {
    if (collectorCount < 1 || collectorCount >= DATA_PORT_OFFSET) {
      throw new IllegalArgumentException(
          "--collectors must be from 1 to " + (DATA_PORT_OFFSET - 1) + ", found " + collectorCount);
    }
    if (basePort < 1 || basePort > 65536 - PORT_COUNT) {
      throw new IllegalArgumentException(
          "--base-port must be from 1 to " + (65536 - PORT_COUNT) + ", found " + basePort);
    }
  }

  public boolean hasFreePorts() {
    return IntStream.range(0, countNodes()).allMatch(index -> findUsedPort(index).isEmpty());
  }

  int countNodes() {
    return collectorCount + 1;
  }

  String getNodeId(int index) {
    return index < collectorCount ? "node-" + (index + 1) : "sandbox-1";
  }

  List<Role> listRoles(int index) {
    if (index == collectorCount) {
      return List.of(Role.SANDBOX);
    }
    return index < countControllers()
        ? List.of(Role.COLLECTOR, Role.CONTROLLER)
        : List.of(Role.COLLECTOR);
  }

  /** Two controllers tolerate no more failures than one. */
  int countControllers() {
    return collectorCount < 3 ? 1 : 3;
  }

  String getApiUrl(int index) {
    return (credentials == null ? "http://" : "https://") + HOST + ":" + (basePort + index);
  }

  List<String> listDataAddresses() {
    return IntStream.range(0, collectorCount)
        .mapToObj(index -> HOST + ":" + getDataPort(index))
        .toList();
  }

  OptionalInt findUsedPort(int index) {
    return IntStream.of(basePort + index, getDataPort(index))
        .limit(index < collectorCount ? 2 : 1)
        .filter(ClusterPlan::isPortUsed)
        .findFirst();
  }

  List<String> listArguments(int index, Path nodeDirectory) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "node",
                "--data-dir=" + nodeDirectory,
                "--id=" + getNodeId(index),
                "--roles="
                    + listRoles(index).stream()
                        .map(Json::formatEnum)
                        .collect(Collectors.joining(",")),
                "--config=" + configurationFile.toAbsolutePath(),
                "--api-port=" + (basePort + index),
                "--data-port=" + getDataPort(index),
                "--failure-domain=" + getNodeId(index),
                "--copies=" + Math.min(2, collectorCount),
                "--controllers="
                    + IntStream.range(0, countControllers())
                        .mapToObj(voter -> getNodeId(voter) + "=" + HOST + ":" + (basePort + voter))
                        .collect(Collectors.joining(","))));
    if (credentials != null) {
      arguments.add("--credentials=" + credentials.directory().toAbsolutePath());
    }
    arguments.addAll(nodeArguments);
    return arguments;
  }

  /** The collectors' heaps share a third of the memory; the rest is for sandboxes and services. */
  List<String> listJvmOptions(int index) {
    if (index == collectorCount) {
      return List.of("-Xms32m", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    }
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    String maxHeap =
        "-Xmx" + Math.max(512, Math.min(4096, memoryMebibytes / 3 / collectorCount)) + "m";
    // With less than one core per collector, C2 and concurrent collection take CPU from the
    // replays.
    return Runtime.getRuntime().availableProcessors() < collectorCount
        ? List.of("-Xms96m", maxHeap, "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
        : List.of("-Xms96m", maxHeap);
  }

  private int getDataPort(int index) {
    return basePort + DATA_PORT_OFFSET + index;
  }

  private static boolean isPortUsed(int port) {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
