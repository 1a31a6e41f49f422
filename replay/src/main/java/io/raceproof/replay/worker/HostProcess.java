package io.raceproof.replay.worker;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.io.ProcessTrees;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.host.HostMessage;
import io.raceproof.replay.host.HostReply;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.replay.host.JsonPipe;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.archive.ClassArchive;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.isolation.PrivatePaths;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import io.raceproof.sandbox.testbed.CatalogPaths;
import io.raceproof.sandbox.testbed.SandboxLog;
import io.raceproof.sandbox.testbed.TestbedSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The worker's end of one confined host JVM. One thread sends requests; any thread may call {@link
 * #close()}.
 */
final class HostProcess implements AutoCloseable {
  private static final int MAX_STORE_COUNT = 24;
  private static final long EXIT_TIMEOUT_SECONDS = 10;
  private static final Set<String> INHERITED_VARIABLES =
      Set.of("PATH", "HOME", "JAVA_HOME", "LANG", "LC_ALL", "TZ", SandboxLog.VARIABLE);

  /** An isolated sandbox has its own, empty one. The short path suits Unix sockets. */
  private static final String PRIVATE_DIRECTORY = "/run";

  private final Map<String, ServiceEntry> catalog;
  private final WorkerImages images;
  private final BuildFingerprints builds;
  private final Map<String, Long> startFingerprints;
  private final long startSchemaHash;

  /** The services whose files the host may have opened. */
  private final Set<String> usedServices = new HashSet<>();

  /** For each path that a process was started from, the file that it then led to. */
  private final Map<String, Optional<Path>> realPaths = new HashMap<>();

  private final Instant startTime = Instant.now();
  private final @Nullable Path temporaryDirectory;
  private final @Nullable ArchiveCache archives;
  private final Process process;
  private final JsonPipe pipe;
  private volatile Set<String> warmServices = Set.of();

  private Map<String, ClassArchive> sentArchives = Map.of();
  private int storeCount;
  private @Nullable String registryFailure;

  /** Returns once the host has sent an empty reply to its settings. */
  HostProcess(
      SandboxOptions options,
      Map<String, ServiceEntry> catalog,
      @Nullable ArchiveCache archives,
      BuildFingerprints builds)
      throws IOException {
    this.builds = builds;
    startFingerprints = builds.computeFingerprints(catalog);
    startSchemaHash = builds.hashSchemas(catalog.values());
    this.archives = archives;
    this.catalog = catalog;
    images = new WorkerImages(options.images(), catalog);
    boolean isolated = options.isolation() != Isolation.NONE;
    temporaryDirectory = isolated ? null : Files.createTempDirectory("raceproof-");
    List<Path> classPath = splitPathList(System.getProperty("java.class.path"));
    ProcessBuilder builder =
        new ProcessBuilder(
                options
                    .isolation()
                    .wrapCommand(
                        buildCommand(classPath),
                        listVisiblePaths(options, classPath),
                        listPrivatePaths(options, classPath)))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().keySet().retainAll(INHERITED_VARIABLES);
    process = builder.start();
    pipe = new JsonPipe(process.getInputStream(), process.getOutputStream());
    try {
      pipe.writeMessage(
          new TestbedSettings(
              catalog,
              options.agentJar().toString(),
              temporaryDirectory == null ? PRIVATE_DIRECTORY : temporaryDirectory.toString(),
              options.isolation(),
              options.getSlotMemoryBytes()));
      pipe.readMessage(HostReply.class);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  HostReply sendRequest(HostRequest request, ReaderSource readers) throws IOException {
    if (archives == null) {
      return exchangeMessages(request, readers);
    }
    Map<String, ClassArchive> currentArchives = archives.getArchivesByService();
    if (!currentArchives.equals(sentArchives)) {
      exchangeMessages(new HostRequest.SetArchives(currentArchives), readers);
      sentArchives = currentArchives;
    }
    HostReply reply = exchangeMessages(request, readers);
    reply.classLists().forEach(archives::addClassList);
    return reply;
  }

  private HostReply exchangeMessages(HostRequest request, ReaderSource readers) throws IOException {
    pipe.writeMessage(request);
    HostMessage message = pipe.readMessage(HostMessage.class);
    while (!(message instanceof HostReply reply)) {
      pipe.writeMessage(answerQuery(message, readers));
      message = pipe.readMessage(HostMessage.class);
    }
    warmServices = reply.warmServices();
    usedServices.addAll(warmServices);
    reply.buildPaths().forEach(path -> realPaths.computeIfAbsent(path, HostProcess::findRealPath));
    storeCount = reply.storeCount();
    return reply;
  }

  private HostRequest answerQuery(HostMessage query, ReaderSource readers) {
    if (query instanceof HostMessage.ImageQuery imageQuery) {
      HostRequest.SupplyImage answer = images.answerQuery(imageQuery.image());
      Verdict.Inconclusive failure = answer.failure();
      if (failure != null && failure.remedy().equals(WorkerImages.REGISTRY_REMEDY)) {
        registryFailure = failure.reason();
      }
      return answer;
    }
    try {
      return new HostRequest.SupplyReaders(
          readers.findReaders(((HostMessage.ReaderQuery) query).keys()), null);
    } catch (SandboxException e) {
      return new HostRequest.SupplyReaders(List.of(), e.toVerdict());
    }
  }

  /** Returns why a pull has failed since the previous call, if a later one may succeed. */
  Optional<String> takeRegistryFailure() {
    Optional<String> failure = Optional.ofNullable(registryFailure);
    registryFailure = null;
    return failure;
  }

  /** Warm services hold connections to the private stores, so only a new host stops unused ones. */
  boolean hasTooManyStores() {
    return storeCount > MAX_STORE_COUNT;
  }

  /** Call it once the pipe has broken, and before {@link #close()}. */
  boolean wasKilled() {
    var unused =
        process.onExit().completeOnTimeout(process, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return ProcessTrees.wasKilled(process);
  }

  Set<String> getWarmServices() {
    return warmServices;
  }

  /**
   * Whether the host runs the current builds of {@code currentCatalog}. Both its warm processes and
   * its overlay mounts keep a replaced file's old content. The next request needs {@code services}.
   */
  boolean isCurrent(Map<String, ServiceEntry> currentCatalog, Collection<String> services) {
    addUsedServices(services);
    Map<String, ServiceEntry> used = new HashMap<>(currentCatalog);
    used.keySet().retainAll(usedServices);
    Map<String, Long> expected = new HashMap<>(startFingerprints);
    expected.keySet().retainAll(usedServices);
    return process.isAlive()
        && catalog.equals(currentCatalog)
        && builds.computeFingerprints(used).equals(expected)
        && builds.hashSchemas(catalog.values()) == startSchemaHash
        // A launch script hides its class path from the fingerprint.
        && realPaths.entrySet().stream()
            .allMatch(
                path ->
                    findRealPath(path.getKey()).equals(path.getValue())
                        && !hasChangedSinceStart(Path.of(path.getKey())));
  }

  void addUsedServices(Collection<String> services) {
    usedServices.addAll(services);
  }

  @Override
  public synchronized void close() {
    ProcessTrees.killTree(process);
    if (temporaryDirectory != null) {
      Directories.deleteTree(temporaryDirectory);
    }
  }

  private static Optional<Path> findRealPath(String path) {
    try {
      return Optional.of(Path.of(path).toRealPath());
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  private boolean hasChangedSinceStart(Path root) {
    if (!Files.exists(root)) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.toList()) {
        boolean isCode =
            path.toString().endsWith(".class") || (path.equals(root) && Files.isRegularFile(path));
        if (isCode
            && ((FileTime) Files.getAttribute(path, "unix:ctime")).toInstant().isAfter(startTime)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException concurrentChange) {
      return true;
    }
  }

  private static List<String> buildCommand(List<Path> classPath) {
    return List.of(
        JdkTools.getPath("java"),
        "-Xmx768m",
        "-Xms64m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=1",
        "-XX:-UsePerfData",
        "-XX:+ExitOnOutOfMemoryError",
        // Standard output carries the replies.
        "-XX:+DisplayVMOutputToStderr",
        "-Xlog:disable",
        "-cp",
        String.join(File.pathSeparator, classPath.stream().map(Path::toString).toList()),
        "io.raceproof.replay.host.SandboxHost");
  }

  /**
   * A path that the catalog names gets no exemption: a service's command may name the cluster's
   * credentials.
   */
  private PrivatePaths listPrivatePaths(SandboxOptions options, List<Path> classPath)
      throws IOException {
    Set<Path> exemptPaths = new HashSet<>(classPath);
    exemptPaths.add(options.agentJar());
    if (archives != null) {
      exemptPaths.add(PrivateFiles.createDirectory(archives.getDirectory()));
    }
    return new PrivatePaths(
        options.privatePaths().get(), exemptPaths, images.createSharedDirectories());
  }

  private Set<Path> listVisiblePaths(SandboxOptions options, List<Path> classPath) {
    Set<Path> paths = new HashSet<>(classPath);
    paths.add(options.agentJar());
    if (archives != null) {
      paths.add(archives.getDirectory());
    }

    paths.add(Path.of(System.getProperty("java.home")));
    for (String variable : List.of("PATH", "HOME", "JAVA_HOME")) {
      paths.addAll(splitPathList(System.getenv().getOrDefault(variable, "/usr")));
    }
    for (ServiceEntry service : catalog.values()) {
      for (ServiceEntry entry : service.listBuilds()) {
        paths.add(Path.of(entry.workingDirectory()));
        paths.addAll(CatalogPaths.listPaths(entry));
      }
    }
    return paths;
  }

  private static List<Path> splitPathList(String pathList) {
    return Stream.of(pathList.split(File.pathSeparator, -1))
        .map(Path::of)
        .map(Path::toAbsolutePath)
        .toList();
  }
}
