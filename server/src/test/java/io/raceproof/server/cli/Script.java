package io.raceproof.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code bin/raceproof} with its state in a test's directory. */
record Script(Path root, Path directory) {
  record Result(int status, String output, String errors) {}

  Script(Path directory) {
    this(Path.of(System.getProperty("raceproof.root")), directory);
  }

  ProcessBuilder createProcess(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(root.resolve("bin/raceproof").toString()), Stream.of(arguments))
                    .toList())
            .directory(directory.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "RACEPROOF_SKIP_BUILD",
                "1",
                "RACEPROOF_HOME",
                directory.toString(),
                "RACEPROOF_JAVA_OPTS",
                "-Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1"));
    return builder;
  }

  Result runCommand(String... arguments) throws IOException {
    Path errorFile = Files.createTempFile(directory, "stderr", ".log");
    Process process = createProcess(arguments).redirectError(errorFile.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.onExit().join().exitValue(), output, Files.readString(errorFile));
  }

  /** Runs a command that must succeed, and returns its output. */
  String readOutput(String... arguments) throws IOException {
    Result result = runCommand(arguments);
    assertThat(result.status()).as(result.errors()).isZero();
    return result.output();
  }

  JsonNode readJson(String... arguments) throws IOException {
    return Json.MAPPER.readTree(readOutput(arguments));
  }
}
