package io.raceproof.agent.replay;

import io.raceproof.agent.util.JdkInternals;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.GateConnection;
import io.raceproof.protocol.gate.ReplayEnvironment;
import java.io.FileDescriptor;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketOption;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;

/** Redirects a service's names, listeners and connections into the sandbox. Thread-safe. */
final class SandboxNetwork {
  private final Method setSocketOption =
      JdkInternals.findMethod(
          "sun.nio.ch.Net",
          "setSocketOption",
          FileDescriptor.class,
          SocketOption.class,
          Object.class);
  private final Method localAddress =
      JdkInternals.findMethod("sun.nio.ch.Net", "localAddress", FileDescriptor.class);
  private final HostClient host;
  private final InetAddress bindAddress;
  private final boolean keepPorts;

  SandboxNetwork(HostClient host, ReplayEnvironment environment) throws UnknownHostException {
    this.host = host;
    bindAddress = InetAddress.getAllByName(environment.bindAddress())[0];
    keepPorts = environment.keepPorts();
  }

  InetAddress[] resolveName(String hostName) throws UnknownHostException {
    return new InetAddress[] {
      InetAddress.getByAddress(
          hostName, host.awaitReply(new AgentMessage.NameQuery(hostName)).unwrap())
    };
  }

  InetAddress getBindAddress() {
    return bindAddress;
  }

  /** A sandbox has no capability to bind a port below 1024. */
  int selectBindPort(int requestedPort) {
    return keepPorts && requestedPort >= 1024 ? requestedPort : 0;
  }

  void reportBinding(FileDescriptor socket, int requestedPort) {
    if (disableNagle(socket)) {
      InetSocketAddress address =
          (InetSocketAddress) JdkInternals.invokeMethod(localAddress, null, socket);
      host.sendMessage(new AgentMessage.Listening(requestedPort, address.getPort()));
    }
  }

  /** Returns the loopback port to connect to instead. */
  int routeConnection(FileDescriptor socket, InetAddress address, int port) {
    return disableNagle(socket)
        ? (int)
            GateConnection.decodeNumber(
                host.awaitReply(new AgentMessage.RouteQuery(address.getHostAddress(), port)))
        : port;
  }

  /**
   * Nagle's algorithm holds data in the kernel while every thread waits, which would look like
   * quiescence. Accepted sockets inherit the option. Returns false unless {@code socket} is TCP.
   */
  private boolean disableNagle(FileDescriptor socket) {
    try {
      setSocketOption.invoke(null, socket, StandardSocketOptions.TCP_NODELAY, true);
      return true;
    } catch (ReflectiveOperationException notTcp) {
      return false;
    }
  }
}
