package io.raceproof.sandbox.router;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A TCP server with one thread for each connection. It runs until its process exits. */
public final class LoopbackServer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoopbackServer.class);
  private static final int BACKLOG = 1024;

  /** Serves one connection, which is closed afterwards. */
  public interface ConnectionHandler {
    void serveConnection(Socket socket) throws IOException;
  }

  private LoopbackServer() {}

  /** Starts accepting connections on a free loopback port, and returns that port. */
  public static int startServer(Executor threads, ConnectionHandler handler) throws IOException {
    ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    threads.execute(
        () -> {
          try (listener) {
            while (true) {
              Socket socket = listener.accept();
              threads.execute(() -> serveAndClose(socket, handler));
            }
          } catch (IOException e) {
            LOGGER.warn("cannot accept on port " + listener.getLocalPort(), e);
          }
        });
    return listener.getLocalPort();
  }

  private static void serveAndClose(Socket socket, ConnectionHandler handler) {
    try (socket) {
      socket.setTcpNoDelay(true);
      handler.serveConnection(socket);
    } catch (IOException e) {
      LOGGER.debug("a sandbox connection ended", e);
    }
  }
}
