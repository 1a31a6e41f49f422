package com.example.jdk;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.SocketChannel;

/** Serves HTTP and waits in one long poll. Arguments: the client's name and the queue's URL. */
public final class LongPollApp {
  private LongPollApp() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    System.out.println("port " + server.getAddress().getPort());
    URI queue = URI.create(arguments[1]);
    if (arguments[0].equals("socket")) {
      queue.toURL().openStream().close();
    } else if (arguments[0].startsWith("resetting")) {
      try (Socket socket =
          arguments[0].endsWith("socket") ? new Socket() : SocketChannel.open().socket()) {
        socket.connect(new InetSocketAddress(queue.getHost(), queue.getPort()));
        socket.setSoLinger(true, 0);
        socket.getOutputStream().write('G');
        socket.getInputStream().readAllBytes();
      }
    } else {
      HttpClient.newHttpClient()
          .send(HttpRequest.newBuilder(queue).build(), HttpResponse.BodyHandlers.discarding());
    }
  }
}
