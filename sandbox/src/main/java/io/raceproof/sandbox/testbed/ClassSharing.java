package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.archive.Build;
import io.raceproof.sandbox.archive.ClassArchive;
import io.raceproof.sandbox.archive.ClassList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A sandbox's side of an {@link ArchiveCache}: starts services with their archives, and lists the
 * classes of those that have none. Thread-safe.
 */
public final class ClassSharing {
  private final TestbedSettings settings;
  private final Set<String> disabledServices = new HashSet<>();
  private final Map<ListKey, Integer> listCounts = new HashMap<>();
  private final Map<ServiceProcess, Build> startedProcesses = new LinkedHashMap<>();
  private Map<String, ClassArchive> archivesByService = Map.of();

  private record ListKey(String service, Build build) {}

  ClassSharing(TestbedSettings settings) {
    this.settings = settings;
  }

  public synchronized void setArchives(Map<String, ClassArchive> archivesByService) {
    this.archivesByService = archivesByService;
  }

  /**
   * Returns the lists of the processes that started without their archive since the previous call.
   */
  public synchronized List<ClassList> takeClassLists() {
    List<ClassList> lists = new ArrayList<>();
    startedProcesses.forEach(
        (process, build) -> {
          Path file = getListFile(Objects.requireNonNull(process.getHello()).processKey());
          ClassArchive archive = archivesByService.get(process.getService());
          try {
            if ((archive == null || !archive.build().equals(build))
                && build.canBeArchived()
                && listCounts.merge(new ListKey(process.getService(), build), 1, Integer::sum)
                    <= ArchiveCache.MIN_START_COUNT) {
              lists.add(
                  new ClassList(
                      process.getService(),
                      build,
                      new String(Files.readAllBytes(file), StandardCharsets.UTF_8)));
            }
            Files.deleteIfExists(file);
          } catch (IOException e) {
            SandboxLog.printLine(process.getService(), e);
          }
        });
    startedProcesses.clear();
    return lists;
  }

  /** A JVM ignores an archive of another build. */
  synchronized List<String> listJvmOptions(String service, long processKey) {
    if (disabledServices.contains(service)) {
      return List.of();
    }
    String listOption = "-XX:DumpLoadedClassList=" + getListFile(processKey);
    ClassArchive archive = archivesByService.get(service);
    // The JVM splits the option at colons, and exits if it has more than two parts.
    return archive == null || archive.file().toString().contains(":")
        ? List.of(listOption)
        : List.of(listOption, "-XX:SharedArchiveFile=" + archive.file());
  }

  synchronized void addProcess(ServiceProcess process, AgentMessage.Hello hello) {
    Stream.concat(Stream.of(process.getHandle()), process.getHandle().descendants())
        .flatMap(handle -> handle.info().command().stream())
        .filter(command -> command.endsWith("/java"))
        .findFirst()
        .map(
            java ->
                Build.of(
                    java,
                    settings.agentJar(),
                    process.getEntry().workingDirectory(),
                    hello.classPath()))
        .ifPresent(build -> startedProcesses.put(process, build));
  }

  /** Stops adding options to {@code service}, and returns whether any were added. */
  synchronized boolean disableService(String service) {
    return disabledServices.add(service);
  }

  synchronized void enableService(String service) {
    disabledServices.remove(service);
  }

  public synchronized int countDisabledServices() {
    return disabledServices.size();
  }

  private Path getListFile(long processKey) {
    return Path.of(settings.scratchDirectory(), "classes-" + processKey + ".txt");
  }
}
