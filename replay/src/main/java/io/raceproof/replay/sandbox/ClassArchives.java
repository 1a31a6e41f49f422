package io.raceproof.replay.sandbox;

import io.raceproof.protocol.gate.AgentMessage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Class data sharing archives for the builds that a sandbox starts often. An archive costs about as
 * much to build as it saves in {@link #MIN_START_COUNT} starts, so it is built only after that
 * many. A JVM checks an archive against its own class path and ignores one that does not match.
 * Thread-safe.
 */
final class ClassArchives {
  private static final int MIN_START_COUNT = 3;

  /** Archives stay in memory, at 50-150 MiB each. */
  private static final int MAX_ARCHIVE_COUNT = 6;

  private final Path directory;
  private final String agentJar;
  private final Map<String, Build> buildsByService = new HashMap<>();
  private final Map<Build, List<Path>> classLists = new HashMap<>();
  private final Map<Build, Archive> archives = new HashMap<>();

  private boolean disabled;

  /** Services that run one jar share a build. */
  private record Build(String javaExecutable, String workingDirectory, String classPath) {}

  private record Archive(Path file, Process builder) {}

  ClassArchives(TestbedSettings settings) {
    directory = Path.of(settings.scratchDirectory());
    agentJar = settings.agentJar();
  }

  /** Returns the JVM option that uses the service's archive, or else lists the classes for one. */
  synchronized String getJvmOption(String service, long processKey) {
    Archive archive = archives.get(buildsByService.get(service));
    return !disabled
            && archive != null
            && !archive.builder.isAlive()
            && archive.builder.exitValue() == 0
        ? "-XX:SharedArchiveFile=" + archive.file
        : "-XX:DumpLoadedClassList=" + getClassListFile(processKey);
  }

  /** Counts a start of the build that {@code process} runs. */
  synchronized void addProcess(ServiceProcess process, AgentMessage.Hello hello) {
    Build build =
        new Build(
            Path.of(hello.javaHome(), "bin", "java").toString(),
            process.getEntry().workingDirectory(),
            hello.classPath());
    buildsByService.put(process.getService(), build);
    if (archives.containsKey(build) || archives.size() == MAX_ARCHIVE_COUNT) {
      getClassListFile(hello.processKey()).toFile().delete();
      return;
    }
    List<Path> earlierLists = classLists.computeIfAbsent(build, key -> new ArrayList<>());
    if (earlierLists.size() >= MIN_START_COUNT) {
      try {
        archives.put(build, startBuilding(build, earlierLists));
      } catch (IOException e) {
        SandboxLog.printLine(process.getService(), e);
      }
    }
    earlierLists.add(getClassListFile(hello.processKey()));
  }

  /** Stops the use of archives, and returns whether any may have been in use. */
  synchronized boolean disableArchives() {
    boolean inUse = !disabled && !archives.isEmpty();
    disabled |= inUse;
    return inUse;
  }

  /** Returns the ids of the processes that are building archives. No service waits for them. */
  synchronized List<Long> listBuilderIds() {
    return archives.values().stream()
        .map(Archive::builder)
        .filter(Process::isAlive)
        .map(Process::pid)
        .toList();
  }

  private Archive startBuilding(Build build, List<Path> lists) throws IOException {
    // The list's process may still be writing its last line. JDK 17 crashes if the archive holds
    // the agent's own classes.
    String classNames =
        Files.readString(
            Collections.max(lists, Comparator.comparingLong(list -> list.toFile().length())));
    Path list =
        Files.writeString(
            directory.resolve("archive-" + archives.size() + ".txt"),
            classNames
                .substring(0, classNames.lastIndexOf('\n') + 1)
                .replaceAll(".*io/raceproof/.*\n", ""));
    Path file = directory.resolve("archive-" + archives.size() + ".jsa");
    return new Archive(
        file,
        new ProcessBuilder(
                build.javaExecutable,
                "-Xshare:dump",
                "-Xmx512m",
                "-XX:SharedClassListFile=" + list,
                "-XX:SharedArchiveFile=" + file,
                "-Xbootclasspath/a:" + agentJar,
                "-cp",
                build.classPath)
            .directory(new File(build.workingDirectory))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start());
  }

  private Path getClassListFile(long processKey) {
    return directory.resolve("classes-" + processKey + ".txt");
  }
}
