package io.raceproof.faulttest.cluster;

import io.raceproof.server.local.Installation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.Stream;

/** Starts and ends the test's child processes. */
public final class Commands {
  private Commands() {}

  /** Runs a program to its end, and throws with its output unless it succeeds. */
  static void runProgram(Object... words) throws IOException {
    ProcessBuilder builder = buildProcess(words);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (awaitExit(process) != 0) {
      throw new IOException(builder.command() + " failed: " + output.strip());
    }
  }

  /** Each element of {@code words} is one argument or a collection of them. */
  public static ProcessBuilder buildProcess(Object... words) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Arrays.stream(words)
                .flatMap(
                    word ->
                        word instanceof Collection<?> several ? several.stream() : Stream.of(word))
                .map(Object::toString)
                .toList());
    builder.environment().put("RACEPROOF_SKIP_BUILD", "1");
    builder.environment().remove("RACEPROOF_CREDENTIALS");
    return builder.redirectErrorStream(true);
  }

  public static Process startProcess(ProcessBuilder builder, Path logFile) throws IOException {
    return builder.redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())).start();
  }

  public static int awaitExit(Process process) {
    return process.onExit().join().exitValue();
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  public static void killProcess(Process process) {
    awaitExit(process.destroyForcibly());
  }

  public static Path getRaceproofScript() {
    return Installation.getCurrent().root().resolve("bin/raceproof");
  }
}
