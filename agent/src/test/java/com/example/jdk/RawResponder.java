package com.example.jdk;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** Answers one request without any hooked library, and keeps the connection open. */
final class RawResponder implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  RawResponder(int contentLength, String body) throws IOException {
    String response = "HTTP/1.1 200 OK\r\nContent-Length: " + contentLength + "\r\n\r\n" + body;
    new Thread(() -> sendResponse(response)).start();
  }

  static String readUntil(InputStream input, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(end) < 0) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException(text.toString());
      }
      text.append((char) next);
    }
    return text.toString();
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void sendResponse(String response) {
    try (Socket socket = listener.accept()) {
      readUntil(socket.getInputStream(), "\r\n\r\n");
      socket.getOutputStream().write(response.getBytes(StandardCharsets.UTF_8));
      var unused = socket.getInputStream().read();
    } catch (IOException expected) {
      // The client has given up.
    }
  }
}
