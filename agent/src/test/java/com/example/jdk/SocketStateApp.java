package com.example.jdk;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;

/** Polls the state of its sockets, and prints any change. Argument: the port of their peer. */
public final class SocketStateApp {
  private SocketStateApp() {}

  public static void main(String[] arguments) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    InetSocketAddress peer = new InetSocketAddress(loopback, Integer.parseInt(arguments[0]));
    for (boolean resetting : List.of(false, true)) {
      for (Socket socket : List.of(new Socket(), SocketChannel.open().socket())) {
        socket.connect(peer);
        socket.setSoLinger(resetting, 0);
        startPolling(() -> !socket.isClosed() && !socket.isOutputShutdown());
        startPolling(() -> socket.getInputStream().available() == 0);
        startPolling(() -> !socket.getTcpNoDelay());
      }
    }
    Path path = Files.write(Files.createTempFile("upload", null), new byte[1]);
    FileChannel file = FileChannel.open(path);
    Files.delete(path);
    SocketChannel upload = SocketChannel.open(peer);
    startPolling(() -> file.transferTo(0, 1, upload) == 1);
    ServerSocket listener = new ServerSocket(0, 1000, loopback);
    startPolling(() -> !listener.isClosed());
    startPolling(() -> listener.accept().isConnected());
    ServerSocketChannel channel =
        ServerSocketChannel.open().bind(new InetSocketAddress(loopback, 0), 1000);
    SelectionKey key =
        channel.configureBlocking(false).register(Selector.open(), SelectionKey.OP_ACCEPT);
    startPolling(key::isValid);
    System.out.println("ports " + listener.getLocalPort() + " " + channel.socket().getLocalPort());
  }

  private static void startPolling(Callable<Boolean> isUnchanged) {
    new Thread(
            () -> {
              try {
                while (isUnchanged.call()) {
                  Thread.sleep(10);
                }
                System.out.println("state changed");
              } catch (Exception failure) {
                System.out.println("state changed: " + failure);
              }
            })
        .start();
  }
}
