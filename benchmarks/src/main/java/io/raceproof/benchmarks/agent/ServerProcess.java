package io.raceproof.benchmarks.agent;

import io.raceproof.protocol.io.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A child process that listens on a free loopback port. */
final class ServerProcess implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final Map<Path, CpuUsage.ThreadUsage> threadUsages = new HashMap<>();
  private final Process process;
  private final int port;

  /** Returns once the process accepts connections. */
  ServerProcess(Function<String, List<String>> commandForPort)
      throws IOException, InterruptedException {
    port = LoopbackPorts.findFreePort();
    List<String> command = commandForPort.apply(Integer.toString(port));
    Instant start = Instant.now();
    process = startProcess(command);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    while (!isListening(port)) {
      if (!process.isAlive() || Instant.now().isAfter(start.plus(START_TIMEOUT))) {
        close();
        throw new IOException("the process did not start listening: " + command);
      }
      Thread.sleep(5);
    }
  }

  int getPort() {
    return port;
  }

  CpuUsage readCpuUsage() throws IOException {
    return CpuUsage.readUsage(process.toHandle(), threadUsages);
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  long readResidentMebibytes() throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
        .filter(line -> line.startsWith("VmRSS:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
        .sum();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  static Process startProcess(List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  static boolean isListening(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException refused) {
      return false;
    }
  }
}
