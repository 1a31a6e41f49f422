package com.example.jdk;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.SubmissionPublisher;

/**
 * Prints how many more bytes an idle mailbox retains if a request has used it. Argument: {@code
 * queue} or {@code publisher}.
 */
public final class MailboxApp {
  private static final int REQUEST_COUNT = 500;
  private static final int MAILBOXES_PER_REQUEST = 100;
  private static final Queue<Object> RETAINED = new ConcurrentLinkedQueue<>();

  private MailboxApp() {}

  public static void main(String[] arguments) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          addMailboxes(arguments[0]);
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/mailboxes");
    long initialBytes = measureHeap();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      addMailboxes(arguments[0]);
    }
    long untracedBytes = measureHeap() - initialBytes;
    for (int index = 0; index < REQUEST_COUNT; index++) {
      uri.toURL().openStream().close();
    }
    long addedBytes = measureHeap() - initialBytes - 2 * untracedBytes;
    System.out.println("bytes " + addedBytes / REQUEST_COUNT / MAILBOXES_PER_REQUEST);
  }

  private static void addMailboxes(String kind) {
    for (int index = 0; index < MAILBOXES_PER_REQUEST; index++) {
      if (kind.equals("queue")) {
        Queue<String> queue = new ArrayBlockingQueue<>(1);
        queue.add("welcome");
        queue.remove();
        RETAINED.add(queue);
      } else {
        SubmissionPublisher<String> publisher = new SubmissionPublisher<>(Runnable::run, 1);
        RETAINED.add(publisher.consume(item -> {}));
        publisher.submit("welcome");
        RETAINED.add(publisher);
      }
    }
  }

  private static long measureHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
