package load;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends GET requests with increasing ids until the first timeout, and prints the counts of
 * answered, failed and timed-out requests. Arguments: port, path prefix, connection count, seconds,
 * maximum request count, and the pause after each request in milliseconds.
 */
public final class LoadClient {
  private static final AtomicLong NEXT_ID = new AtomicLong();
  private static final AtomicLong ANSWERED_COUNT = new AtomicLong();
  private static final AtomicLong FAILED_COUNT = new AtomicLong();
  private static final AtomicLong TIMEOUT_COUNT = new AtomicLong();

  public static void main(String[] arguments) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + Long.parseLong(arguments[3]) * 1_000_000_000L;
    long pauseMillis = Long.parseLong(arguments[5]);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      threads.add(
          new Thread(
              () ->
                  sendRequests(
                      Integer.parseInt(arguments[0]),
                      arguments[1],
                      deadlineNanos,
                      Long.parseLong(arguments[4]),
                      pauseMillis)));
      threads.get(index).start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.out.println(ANSWERED_COUNT + " " + FAILED_COUNT + " " + TIMEOUT_COUNT);
  }

  private static void sendRequests(
      int port, String path, long deadlineNanos, long maxCount, long pauseMillis) {
    try (Socket socket = new Socket("127.0.0.1", port)) {
      socket.setSoTimeout(15_000);
      socket.setTcpNoDelay(true);
      InputStream input = new BufferedInputStream(socket.getInputStream());
      for (long id;
          System.nanoTime() < deadlineNanos
              && TIMEOUT_COUNT.get() == 0
              && (id = NEXT_ID.incrementAndGet()) <= maxCount; ) {
        socket
            .getOutputStream()
            .write(("GET " + path + id + " HTTP/1.1\r\nHost: shop\r\n\r\n").getBytes());
        boolean succeeded = readLine(input).contains(" 200 ");
        int length = 0;
        for (String header = readLine(input); !header.isEmpty(); header = readLine(input)) {
          if (header.toLowerCase().startsWith("content-length:")) {
            length = Integer.parseInt(header.substring(15).strip());
          }
        }
        input.readNBytes(length);
        (succeeded ? ANSWERED_COUNT : FAILED_COUNT).incrementAndGet();
        if (pauseMillis > 0) {
          Thread.sleep(pauseMillis);
        }
      }
    } catch (SocketTimeoutException timeout) {
      TIMEOUT_COUNT.incrementAndGet();
    } catch (IOException | InterruptedException failure) {
      FAILED_COUNT.incrementAndGet();
    }
  }

  private static String readLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
