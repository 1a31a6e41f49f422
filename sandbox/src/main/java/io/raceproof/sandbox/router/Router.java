package io.raceproof.sandbox.router;

import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreRoute;
import io.raceproof.stores.api.StoreSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * The network as sandboxed services see it. Every name resolves and every address accepts
 * connections: a store's address leads to its private server, and any other address to a listener
 * that detects the client's protocol. Thread-safe.
 */
public final class Router {
  private final StoreSet stores;
  private final CallHandler callHandler;
  private final EventLoop loop;
  private final Executor threads;
  private final TlsTerminator tlsTerminator;
  private final Map<InetSocketAddress, StoreAddress> plaintextStores = new ConcurrentHashMap<>();
  private final NameTable names = new NameTable();
  private final Map<InetSocketAddress, Integer> loopbackPorts = new HashMap<>();

  public Router(StoreSet stores, CallHandler callHandler, EventLoop loop, Path scratchDirectory) {
    this.stores = stores;
    this.callHandler = callHandler;
    this.loop = loop;
    threads = loop.getThreads();
    tlsTerminator = new TlsTerminator(scratchDirectory);
  }

  public EventLoop getEventLoop() {
    return loop;
  }

  public synchronized void addRoute(StoreRoute route) {
    StoreAddress address = route.address();
    address.hostNames().forEach(name -> names.addName(name, address.host()));
    if (!StoreDrivers.findDriver(address.protocol()).orElseThrow().allowsImplicitTls()) {
      addPlaintextStore(address);
    }
  }

  private void addPlaintextStore(StoreAddress address) {
    plaintextStores.put(
        InetSocketAddress.createUnresolved(address.host(), address.port()), address);
  }

  /** Routes the address of {@code pending} to a private server that is ready for it. */
  public void prepareStore(Operation pending) throws IOException {
    addRoute(stores.prepareStore(pending));
  }

  /** Passes {@code pending} to a private store that has no network server. */
  public @Nullable Operation executeOperation(Operation pending) throws IOException {
    return stores.getServer(pending).executeOperation(pending);
  }

  public InetAddress resolveName(String hostName) throws UnknownHostException {
    return InetAddress.getAllByName(names.resolveName(hostName))[0];
  }

  /**
   * Returns the loopback port that stands in for {@code port} at the IP address {@code address}.
   */
  public synchronized int routeConnection(String address, int port) throws IOException {
    InetSocketAddress key = InetSocketAddress.createUnresolved(address, port);
    StoreAddress store = plaintextStores.get(key);
    if (store != null) {
      return stores.routeConnection(store);
    }
    Integer loopbackPort = loopbackPorts.get(key);
    if (loopbackPort == null) {
      loopbackPort =
          loop.startServer(
              channel ->
                  acceptConnection(
                      channel, new Destination(address, port, names.listNames(address))));
      loopbackPorts.put(key, loopbackPort);
    }
    return loopbackPort;
  }

  private void acceptConnection(SocketChannel channel, Destination destination) throws IOException {
    byte[] prefix = ProtocolDetector.readPrefix(channel.socket(), destination.port());
    if (!ProtocolDetector.isTlsHandshake(prefix)
        && ProtocolDetector.detectProtocol(prefix) == Protocol.HTTP) {
      new PlainHttp(loop, channel, prefix, destination, callHandler).serveRequest();
      return;
    }
    try (Socket socket = channel.socket()) {
      serveConnection(socket, prefix, destination);
    }
  }

  /** Holds the calling thread until the connection ends. */
  private void serveConnection(Socket socket, byte[] prefix, Destination destination)
      throws IOException {
    if (ProtocolDetector.isTlsHandshake(prefix)) {
      try (Socket plaintext = tlsTerminator.acceptHandshake(socket, prefix, destination)) {
        serveConnection(
            plaintext, ProtocolDetector.readPrefix(plaintext, destination.port()), destination);
      }
      return;
    }
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream(prefix), socket.getInputStream());
    Protocol protocol = ProtocolDetector.detectProtocol(prefix);
    if (protocol == Protocol.HTTP) {
      HttpTransport.serveRequests(input, socket.getOutputStream(), destination, callHandler);
    } else if (protocol == Protocol.GRPC) {
      GrpcTransport.serveRequests(
          input, socket.getOutputStream(), destination, callHandler, threads);
    } else if (protocol == Protocol.RABBITMQ) {
      new AmqpTransport().serveConnection(input, socket.getOutputStream());
    } else if (StoreDrivers.findDriver(protocol).isPresent()) {
      StoreAddress address =
          new StoreAddress(
              protocol, destination.address(), destination.port(), destination.hostNames());
      if (!(socket instanceof SSLSocket)) {
        addPlaintextStore(address);
      }
      relayConnection(input, socket, stores.routeConnection(address));
    } else if (prefix.length > 0) {
      callHandler.handleUnknownProtocol(destination);
    }
  }

  private void relayConnection(InputStream clientInput, Socket client, int serverPort)
      throws IOException {
    try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
      server.setTcpNoDelay(true);
      threads.execute(
          () -> {
            try (client) {
              server.getInputStream().transferTo(client.getOutputStream());
            } catch (IOException connectionEnded) {
              // Closing the client ends the other direction too.
            }
          });
      clientInput.transferTo(server.getOutputStream());
    }
  }
}
