package io.raceproof.agent.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.io.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real Redis server on a free loopback port, which requires a password. */
public final class RedisProcess implements AutoCloseable {
  public static final String PASSWORD = "server-password";

  private final int port = LoopbackPorts.findFreePort();
  private final Process process;

  public RedisProcess(Path directory, String... options) throws IOException {
    Path log = directory.resolve("log");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("raceproof.root"), "bin/lib/start-store").toString(),
                "redis",
                Integer.toString(port),
                "--requirepass",
                PASSWORD));
    command.addAll(List.of(options));
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    await()
        .atMost(Duration.ofSeconds(60))
        .failFast(
            () -> {
              assertThat(process.isAlive()).as("%s", Files.readString(log)).isTrue();
            })
        .until(() -> Files.readString(log).contains("Ready to accept"));
  }

  public int getPort() {
    return port;
  }

  /** Returns the URI for a client, without a database. */
  public String getUri() {
    return "redis://:" + PASSWORD + "@localhost:" + port;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
