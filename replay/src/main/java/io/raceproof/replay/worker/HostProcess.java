package io.raceproof.replay.worker;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.io.ProcessTrees;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.host.HostMessage;
import io.raceproof.replay.host.HostReply;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.replay.host.JsonPipe;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.archive.ClassArchive;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.isolation.MountPlan;
import io.raceproof.sandbox.isolation.PrivatePaths;
import io.raceproof.sandbox.testbed.BuildFingerprints;
import io.raceproof.sandbox.testbed.CatalogPaths;
import io.raceproof.sandbox.testbed.SandboxLog;
import io.raceproof.sandbox.testbed.TestbedSettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's end of one confined host JVM. One thread sends requests; any thread may call {@link
 * #close()}.
 */
final class HostProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostProcess.class);
  private static final long MAX_STORE_BYTES = 1536L << 20;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long EXIT_TIMEOUT_SECONDS = 10;
  private static final Set<String> INHERITED_VARIABLES =
      Set.of(
          "PATH",
          "HOME",
          "JAVA_HOME",
          "LANG",
          "LC_ALL",
          "TZ",
          SandboxLog.VARIABLE,
          Timeline.VARIABLE);

  /** An isolated sandbox has its own, empty one. The short path suits Unix sockets. */
  private static final String PRIVATE_DIRECTORY = "/run";

  private final SandboxOptions options;
  private final HostBuilds builds;
  private final List<Path> classPath = splitPathList(System.getProperty("java.class.path"));
  private final MountPlan mounts;
  private final @Nullable Path temporaryDirectory;
  private final @Nullable ArchiveCache archives;
  private final Process process;
  private final JsonPipe pipe;
  private volatile Set<String> warmServices = Set.of();

  private WorkerImages images;

  /** The only files that the host may ask for. */
  private Set<String> offeredPaths = Set.of();

  private Map<String, ClassArchive> sentArchives = Map.of();
  private long storeBytes;
  private @Nullable String registryFailure;

  /** Returns once the host has sent an empty reply to its settings. */
  HostProcess(
      SandboxOptions options,
      Map<String, ServiceEntry> catalog,
      @Nullable ArchiveCache archives,
      BuildFingerprints builds)
      throws IOException {
    this.options = options;
    this.builds = new HostBuilds(builds, catalog);
    this.archives = archives;
    images = new WorkerImages(options.images(), catalog);
    boolean isolated = options.isolation() != Isolation.NONE;
    temporaryDirectory = isolated ? null : Files.createTempDirectory("raceproof-");
    Set<Path> visiblePaths = listVisiblePaths(catalog);
    PrivatePaths privatePaths = listPrivatePaths();
    mounts = new MountPlan(visiblePaths, privatePaths);
    ProcessBuilder builder =
        new ProcessBuilder(
                options
                    .isolation()
                    .wrapCommand(buildCommand(classPath), visiblePaths, privatePaths))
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
              options.getSlotMemoryBytes(),
              options.getBurstMemoryBytes()));
      pipe.readMessage(HostReply.class);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  HostReply sendRequest(HostRequest request, JobSources sources) throws IOException {
    if (archives == null) {
      return exchangeMessages(request, sources);
    }
    Map<String, ClassArchive> currentArchives = archives.getArchivesByService();
    if (!currentArchives.equals(sentArchives)) {
      exchangeMessages(new HostRequest.SetArchives(currentArchives), sources);
      sentArchives = currentArchives;
    }
    HostReply reply = exchangeMessages(request, sources);
    reply.classLists().forEach(archives::addClassList);
    return reply;
  }

  private HostReply exchangeMessages(HostRequest request, JobSources sources) throws IOException {
    pipe.writeMessage(request);
    HostMessage message = pipe.readMessage(HostMessage.class);
    while (!(message instanceof HostReply reply)) {
      if (message instanceof HostMessage.EarlyProof early) {
        if (registryFailure == null) {
          sources.earlyProofListener().accept(early);
        }
      } else if (!(message instanceof HostMessage.NewDismissal added)) {
        pipe.writeMessage(answerQuery(message, sources));
      } else if (registryFailure == null) {
        sources.dismissals().addDismissal(added.planHash(), added.dismissal());
      }
      message = pipe.readMessage(HostMessage.class);
    }
    warmServices = reply.warmServices();
    reply.buildPaths().forEach(builds::addBuildPaths);
    storeBytes = reply.storeBytes();
    return reply;
  }

  private HostRequest answerQuery(HostMessage query, JobSources sources) throws IOException {
    if (query instanceof HostMessage.ChunkQuery chunk) {
      return readChunk(chunk);
    }
    if (query instanceof HostMessage.Yield) {
      sources.yieldAction().run();
      return new HostRequest.Resume();
    }
    if (query instanceof HostMessage.DismissalQuery plan) {
      return new HostRequest.SupplyDismissal(
          sources.dismissals().findDismissal(plan.planHash()).orElse(null));
    }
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
          sources.readers().findReaders(((HostMessage.ReaderQuery) query).keys()), null);
    } catch (SandboxException e) {
      return new HostRequest.SupplyReaders(List.of(), e.toVerdict());
    }
  }

  private HostRequest readChunk(HostMessage.ChunkQuery query) throws IOException {
    if (!offeredPaths.contains(query.path())) {
      throw new IOException("the host asked for " + query.path() + ", which no manifest lists");
    }
    try (InputStream input = Files.newInputStream(Path.of(query.path()))) {
      input.skipNBytes(query.offset());
      return new HostRequest.SupplyChunk(
          Base64.getEncoder().encodeToString(input.readNBytes(CHUNK_BYTES)));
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
    return storeBytes > MAX_STORE_BYTES;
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
   * Gives the host the current builds of {@code catalog}, which ends only the changed services'
   * processes. Returns false if the host must be replaced. The next request needs {@code services}.
   */
  boolean updateBuilds(Map<String, ServiceEntry> catalog, Collection<String> services) {
    if (!process.isAlive() || !builds.hasCurrentSchemas(catalog) || exposesPrivatePath()) {
      return false;
    }
    Set<String> changedServices = builds.listChangedServices(catalog, services);
    if (changedServices.isEmpty()) {
      return true;
    }
    Future<?> killTask = killAfter(options.jobTimeout());
    try {
      images = new WorkerImages(options.images(), catalog);
      if (!mounts.hasSameMounts(new MountPlan(listVisiblePaths(catalog), listPrivatePaths()))) {
        return false;
      }
      HostRequest.ReplaceBuilds request =
          builds.planReplacement(catalog, changedServices, mounts::showsPath);
      offeredPaths = request.manifest().files().keySet();
      Verdict refusal = exchangeMessages(request, JobSources.of(ReaderSource.NONE)).verdict();
      LOGGER.debug(
          "new builds of {} in a running sandbox: {}",
          changedServices,
          refusal == null ? "installed" : refusal);
      return refusal == null;
    } catch (IOException | UncheckedIOException | FormatException e) {
      LOGGER.debug("cannot install new builds of " + changedServices + " in a running sandbox", e);
      return false;
    } finally {
      offeredPaths = Set.of();
      killTask.cancel(false);
    }
  }

  /** A mount can hide only a path that exists, and an overlay shows one that is created later. */
  private boolean exposesPrivatePath() {
    try {
      return options.isolation() != Isolation.NONE
          && mounts.exposesAny(options.privatePaths().get());
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("cannot list the private paths", e);
      return true;
    }
  }

  void addUsedServices(Collection<String> services) {
    builds.addUsedServices(services);
  }

  /** Kills the host after {@code timeout}, unless the result is cancelled first. */
  Future<?> killAfter(Duration timeout) {
    return CompletableFuture.runAsync(
        () -> ProcessTrees.killTree(process),
        CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  @Override
  public synchronized void close() {
    ProcessTrees.killTree(process);
    if (temporaryDirectory != null) {
      Directories.deleteTree(temporaryDirectory);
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
  private PrivatePaths listPrivatePaths() throws IOException {
    Set<Path> exemptPaths = new HashSet<>(classPath);
    exemptPaths.add(options.agentJar());
    if (archives != null) {
      exemptPaths.add(PrivateFiles.createDirectory(archives.getDirectory()));
    }
    return new PrivatePaths(
        options.privatePaths().get(), exemptPaths, images.createSharedDirectories());
  }

  private Set<Path> listVisiblePaths(Map<String, ServiceEntry> catalog) {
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
