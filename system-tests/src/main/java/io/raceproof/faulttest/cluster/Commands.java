package io.raceproof.faulttest.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.stream.Stream;

/** Starts and ends the test's child processes. */
public final class Commands {
  private Commands() {}

  /** Returns the output of a program that succeeds, and otherwise throws with it. */
  static String runProgram(Object... words) throws IOException {
    ProcessBuilder builder = buildProcess(words);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (awaitExit(process) != 0) {
      throw new IOException(builder.command() + " failed: " + output.strip());
    }
    return output.strip();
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
}
