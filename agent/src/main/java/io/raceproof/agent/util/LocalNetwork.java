package io.raceproof.agent.util;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells apart the servers that different machines reach at one loopback address. */
public final class LocalNetwork {
  /** Identifies this machine's network namespace; 0 outside Linux. */
  public static final int ID = readNetworkId();

  private LocalNetwork() {}

  private static int readNetworkId() {
    try {
      return (Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
              + " "
              + Files.readSymbolicLink(Path.of("/proc/self/ns/net")))
          .hashCode();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
