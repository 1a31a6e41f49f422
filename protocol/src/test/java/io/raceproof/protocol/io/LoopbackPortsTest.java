package io.raceproof.protocol.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void kernelAssignsAChosenPortToNoOtherSocket() throws IOException {
    Set<Integer> chosenPorts = new HashSet<>();
    for (int index = 0; index < 100; index++) {
      chosenPorts.add(LoopbackPorts.findFreePort());
    }
    for (int index = 0; index < 2000; index++) {
      try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        assertThat(other.getLocalPort()).isNotIn(chosenPorts);
      }
    }
  }

  @Test
  void serverCanListenOnAChosenPort() throws IOException {
    int port = LoopbackPorts.findFreePort();
    try (ServerSocket server = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(server.getLocalPort()).isEqualTo(port);
    }
  }
}
