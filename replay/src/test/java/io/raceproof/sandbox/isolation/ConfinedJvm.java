package io.raceproof.sandbox.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.ProcessTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs a test class's {@code main} under an {@link Isolation}. */
public final class ConfinedJvm {
  private ConfinedJvm() {}

  /** Returns a command that runs {@code mainClass} from the test class path. */
  public static List<String> buildCommand(Class<?> mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(JdkTools.getPath("java"));
    Collections.addAll(command, "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
    Collections.addAll(command, "-Draceproof.root=" + System.getProperty("raceproof.root"));
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"), mainClass.getName());
    Collections.addAll(command, arguments);
    return command;
  }

  /** Returns the output, and fails unless the exit status is 0. */
  public static String runMain(Isolation isolation, Class<?> mainClass, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = buildCommand(mainClass, arguments);
    List<Path> visiblePaths =
        command.stream()
            .flatMap(argument -> Stream.of(argument.split(File.pathSeparator, -1)))
            .map(Path::of)
            .toList();
    Path outputFile = Files.createTempFile("confined-", ".log");
    Process process =
        new ProcessBuilder(isolation.wrapCommand(command, visiblePaths))
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean succeeded = process.waitFor(3, TimeUnit.MINUTES) && process.exitValue() == 0;
      String output = Files.readString(outputFile);
      assertThat(succeeded).withFailMessage("%s", output).isTrue();
      return output;
    } finally {
      ProcessTrees.killTree(process);
      Files.delete(outputFile);
    }
  }
}
