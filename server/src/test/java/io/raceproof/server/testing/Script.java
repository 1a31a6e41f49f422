package io.raceproof.server.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code bin/raceproof} with its state in a test's directory. */
public record Script(Path root, Path directory) {
  public record Result(int status, String output, String errors) {}

  public Script(Path directory) {
    this(Path.of(System.getProperty("raceproof.root")), directory);
  }

  public ProcessBuilder createProcess(String... arguments) {
    return prepareProcess(
        Stream.concat(Stream.of(root.resolve("bin/raceproof").toString()), Stream.of(arguments))
            .toList());
  }

  private ProcessBuilder prepareProcess(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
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

  public Result runCommand(String... arguments) throws IOException {
    return runProcess(createProcess(arguments));
  }

  public Result runShell(String commands) throws IOException {
    return runProcess(prepareProcess(List.of("sh", "-c", commands)));
  }

  private Result runProcess(ProcessBuilder builder) throws IOException {
    Path errorFile = Files.createTempFile(directory, "stderr", ".log");
    Process process = builder.redirectError(errorFile.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.onExit().join().exitValue(), output, Files.readString(errorFile));
  }

  /** Runs a command that must succeed, and returns its output. */
  public String readOutput(String... arguments) throws IOException {
    Result result = runCommand(arguments);
    assertThat(result.status()).as(result.errors()).isZero();
    return result.output();
  }

  public JsonNode readJson(String... arguments) throws IOException {
    return Json.MAPPER.readTree(readOutput(arguments));
  }
}
