package io.raceproof.sandbox.archive;

import io.raceproof.protocol.io.ProcessTrees;
import io.raceproof.sandbox.isolation.Isolation;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Builds one archive in its own directory, with the service's JDK and in a sandbox. */
final class ArchiveBuilder {
  private static final long TIMEOUT_MINUTES = 5;

  /**
   * Group 1 is a lambda, or a class of a built-in loader without the id that only its own list
   * knows.
   */
  private static final Pattern ENTRY =
      Pattern.compile("(?m)^(@lambda-.*|[^#@\\s]+)(?: id: \\d+)?\n");

  /** Reads the list from standard input and writes the archive to standard output. */
  private static final String SCRIPT =
      """
      cd "$1" && work=$(mktemp -d) || exit
      trap 'rm -rf "$work"' EXIT
      cat >"$work/list"
      "$2" -Xshare:dump -Xmx512m -XX:-UsePerfData -XX:SharedClassListFile="$work/list" \\
        -XX:SharedArchiveFile="$work/archive" -Xbootclasspath/a:"$3" -cp "$4" >&2 && cat "$work/archive"
      """;

  private ArchiveBuilder() {}

  static Path getArchiveFile(Path directory) {
    return directory.resolve("classes.jsa");
  }

  static void mergeClassList(Path directory, ClassList list) throws IOException {
    Path listFile = getListFile(Files.createDirectories(directory));
    Set<String> entries =
        new LinkedHashSet<>(Files.exists(listFile) ? Files.readAllLines(listFile) : List.of());
    // JDK 17 crashes in the JIT compiler if the archive holds the agent's classes.
    ENTRY
        .matcher(list.text())
        .results()
        .map(match -> match.group(1))
        .filter(entry -> !entry.contains("io/raceproof/"))
        // It also crashes when it rereads, for an agent, a class that the dump generated.
        .filter(entry -> !entry.contains("[SPECIES_RESOLVE]"))
        .forEach(entries::add);
    List<URL> classPath = new ArrayList<>();
    for (Path jar : list.build().listClassPath()) {
      classPath.add(jar.toUri().toURL());
    }
    try (URLClassLoader jars = new URLClassLoader(classPath.toArray(URL[]::new), null)) {
      entries.removeIf(entry -> isVersioned(entry, jars));
    }
    Files.write(listFile, entries);
  }

  /**
   * Whether the entry's class comes from a multi-release jar's versioned directory. For an agent,
   * JDK 17 rereads an archived class from the jar's root, and crashes if it is not there.
   */
  private static boolean isVersioned(String entry, URLClassLoader jars) {
    URL file = jars.findResource(entry.replaceFirst("^@\\S+ (\\S+).*", "$1") + ".class");
    return file != null && file.getPath().contains("!/META-INF/versions/");
  }

  static void buildArchive(Path directory, Build build, Isolation isolation) throws IOException {
    List<Path> visiblePaths = new ArrayList<>(build.listClassPath());
    List<String> paths =
        List.of(build.workingDirectory(), build.javaExecutable(), build.agentJar());
    paths.forEach(path -> visiblePaths.add(Path.of(path)));
    List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT, "build-archive"));
    command.addAll(paths);
    command.add(build.classPath());
    Path logFile = directory.resolve("build.log");
    ProcessBuilder builder =
        new ProcessBuilder(isolation.wrapCommand(command, visiblePaths))
            .redirectInput(getListFile(directory).toFile())
            .redirectOutput(getArchiveFile(directory).toFile())
            .redirectError(logFile.toFile());
    builder.environment().keySet().retainAll(Set.of("PATH"));
    Process process = builder.start();
    try {
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES) || process.exitValue() != 0) {
        throw new IOException("java -Xshare:dump failed; see " + logFile);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the worker is closing");
    } finally {
      ProcessTrees.killTree(process);
    }
  }

  private static Path getListFile(Path directory) {
    return directory.resolve("classes.txt");
  }
}
