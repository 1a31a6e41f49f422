package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortRangeTest {
  @Test
  void skipsAnUnlockedRangeWithABoundPort() throws IOException {
    ServerSocket orphan;
    try (PortRange first = PortRange.reserveRange()) {
      orphan = new ServerSocket(first.getBasePort() + 3, 1, InetAddress.getLoopbackAddress());
    }
    try (orphan;
        PortRange second = PortRange.reserveRange()) {
      assertThat(second.getBasePort() + 3).isNotEqualTo(orphan.getLocalPort());
    }
  }
}
