package io.raceproof.protocol.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Chooses ports for servers that must know their port before they start. */
public final class LoopbackPorts {
  private LoopbackPorts() {}

  /**
   * Returns a TCP port that is in TIME_WAIT for a minute. The kernel then assigns it to no other
   * socket, but a server with SO_REUSEADDR can listen on it.
   */
  public static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new Socket(socket.getInetAddress(), socket.getLocalPort())) {
      // The side that closes first enters TIME_WAIT.
      socket.accept().close();
      return client.getPort();
    }
  }
}
