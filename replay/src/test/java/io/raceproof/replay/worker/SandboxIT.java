package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.example.sandboxed.SampleService;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.Directories;
import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.ProcessTrees;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.sandbox.archive.ArchiveCache;
import io.raceproof.sandbox.isolation.ConfinedJvm;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.testbed.ServiceCheck;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SandboxIT {
  private static final Path ROOT = Path.of(System.getProperty("raceproof.root"));
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void startsAServiceAndEndsItOnClose(Isolation isolation) {
    assumeTrue(isolation.compareTo(Isolation.detectAvailable()) >= 0);
    List<ProcessHandle> processes;

    try (Sandbox sandbox =
        new Sandbox(
            createOptions().withIsolation(isolation).withUnisolatedFallback(entry -> true))) {
      ServiceCheck check =
          sandbox.checkService("service", createSampleConfiguration(directory), ReaderSource.NONE);
      processes = ProcessHandle.current().descendants().toList();

      assertThat(check.detail()).isEmpty();
      assertThat(check.ports()).containsExactly(SampleService.PORT);
      assertThat(Files.exists(directory.resolve("service.log")))
          .isEqualTo(isolation == Isolation.NONE);
    }
    awaitExit(processes);
  }

  @Test
  void refusesToRunWithoutIsolation() {
    try (Sandbox sandbox = new Sandbox(createOptions().withIsolation(Isolation.NONE))) {
      ServiceCheck check =
          sandbox.checkService(
              "service", createConfiguration(directory, "touch", "started"), ReaderSource.NONE);

      assertThat(check.detail()).contains("kernel isolation is unavailable");
      assertThat(directory.resolve("started")).doesNotExist();
    }
  }

  @Test
  void refusesAnEntryThatAReloadAddsToAnUnisolatedCatalog() {
    SandboxOptions options =
        createOptions()
            .withIsolation(Isolation.NONE)
            .withUnisolatedFallback(entry -> entry.command().contains("allowed"));
    try (Sandbox sandbox = new Sandbox(options)) {
      for (String fileName : List.of("allowed", "refused")) {
        sandbox.checkService(
            "service", createConfiguration(directory, "touch", fileName), ReaderSource.NONE);
      }
    }

    assertThat(directory.resolve("allowed")).exists();
    assertThat(directory.resolve("refused")).doesNotExist();
  }

  @Test
  void scrubsTheEnvironmentAndSeesAReplacedScript() throws IOException {
    Configuration configuration = createConfiguration(directory, "sh", "start.sh");
    assertThat(System.getenv("MAVEN_PROJECTBASEDIR")).isNotNull();

    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      for (String version : List.of("first", "second")) {
        Path script =
            Files.writeString(
                directory.resolve(version), "echo " + version + " ${MAVEN_PROJECTBASEDIR:-unset}");
        Files.move(script, directory.resolve("start.sh"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).detail())
            .contains(version + " unset");
      }
    }
  }

  @Test
  void followsASymbolicLinkBackToAnOlderRelease() throws IOException {
    Configuration configuration = createConfiguration(directory, "sh", "current/start.sh");
    String command =
        String.join(" ", createSampleConfiguration(directory).services().get("service").command());
    Files.writeString(
        Files.createDirectory(directory.resolve("old")).resolve("start.sh"), "echo old release");
    Files.writeString(
        Files.createDirectory(directory.resolve("new")).resolve("start.sh"), "exec " + command);
    Path link = Files.createSymbolicLink(directory.resolve("current"), Path.of("new"));

    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).ready())
          .isTrue();
      Files.delete(link);
      Files.createSymbolicLink(link, Path.of("old"));

      assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).detail())
          .contains("old release");
    }
  }

  @Test
  void redeploymentEndsOnlyThatServicesProcesses() throws IOException {
    ServiceEntry bystander = createSampleConfiguration(directory).services().get("service");
    Path release = directory.resolve("release");
    Map<String, ServiceEntry> catalog = new HashMap<>(Map.of("bystander", bystander));

    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      sandbox.checkService(
          "bystander",
          new Configuration(Map.copyOf(catalog), Declarations.NONE, List.of()),
          ReaderSource.NONE);
      // Equal sizes and modification times leave only the content to tell the versions apart.
      for (String version : List.of("v1", "v2", "v1", "v3")) {
        if (version.equals("v3")) {
          Directories.deleteTree(release);
        }
        Files.createDirectories(release.resolve("lib"));
        Files.deleteIfExists(release.resolve("lib/v2.jar"));
        replaceFile(
            release.resolve("lib/" + (version.equals("v1") ? "base" : version) + ".jar"), "");
        replaceFile(release.resolve("app.jar"), version.repeat(1_500_000));
        replaceFile(release.resolve("settings.txt"), "settings " + version);
        replaceFile(
            release.resolve("start.sh"),
            "echo $(tail -c 2 app.jar) $(cat settings.txt) $(ls lib) $MODE.");
        catalog.put(
            "service",
            new ServiceEntry(
                List.of("sh", "start.sh", "-cp", "app.jar:lib/*"),
                Map.of("MODE", version.equals("v2") ? "b" : "a"),
                release.toString(),
                null,
                null,
                TIMEOUT,
                Map.of()));
        Configuration configuration =
            new Configuration(Map.copyOf(catalog), Declarations.NONE, List.of());

        assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).detail())
            .contains(
                version
                    + " settings "
                    + version
                    + " "
                    + String.join(" ", listNames(release.resolve("lib")))
                    + (version.equals("v2") ? " b." : " a."));
        // Only a new sandbox can list a directory that was deleted and recreated.
        if (!version.equals("v3")) {
          assertThat(sandbox.getWarmServices()).as(version).containsExactly("bystander");
        }
      }
    }
  }

  @Test
  void redeploymentCopiesNoHiddenFile() throws IOException {
    assumeTrue(Isolation.detectAvailable() != Isolation.NONE);
    Path credentials = Files.createDirectory(directory.resolve("credentials"));
    Files.writeString(credentials.resolve("token"), "cluster-token");
    Configuration configuration =
        createConfiguration(directory, "sh", "start.sh", "credentials/token");

    try (Sandbox sandbox =
        new Sandbox(createOptions().withPrivatePaths(() -> List.of(credentials)))) {
      for (String version : List.of("v1", "v2")) {
        replaceFile(directory.resolve("start.sh"), "echo " + version + " sees $(ls credentials).");

        assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).detail())
            .contains(version + " sees .");
      }
    }
  }

  @Test
  void privateFileThatAppearsAfterTheStartIsHidden() throws IOException {
    assumeTrue(Isolation.detectAvailable() != Isolation.NONE);
    Path login = Files.createDirectory(directory.resolve("docker")).resolve("config.json");
    replaceFile(directory.resolve("start.sh"), "echo sees $(cat docker/*).");
    Configuration configuration = createConfiguration(directory, "sh", "start.sh");

    try (Sandbox sandbox = new Sandbox(createOptions().withPrivatePaths(() -> List.of(login)))) {
      sandbox.checkService("service", configuration, ReaderSource.NONE);
      Files.writeString(login, "registry-login");

      assertThat(sandbox.checkService("service", configuration, ReaderSource.NONE).detail())
          .contains("sees .");
    }
  }

  private static List<String> listNames(Path parent) throws IOException {
    try (Stream<Path> paths = Files.list(parent)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  private void replaceFile(Path file, String content) throws IOException {
    Path staged = Files.writeString(directory.resolve("staged"), content);
    Files.setLastModifiedTime(staged, FileTime.fromMillis(1_700_000_000_000L));
    Files.move(staged, file, StandardCopyOption.ATOMIC_MOVE);
  }

  @Test
  void keepsItsWarmServicesAfterAMalformedCandidate() {
    Configuration configuration = createSampleConfiguration(directory);
    Candidate candidate =
        TraceBuilder.createCandidate(
            new TraceBuilder(1, 100, 140)
                .addMalformedCall(110)
                .addAccess(120, AccessType.WRITE, "stock", 1),
            new TraceBuilder(2, 100, 140).addAccess(120, AccessType.WRITE, "stock", 2));
    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      sandbox.checkService("service", configuration, ReaderSource.NONE);

      assertThat(sandbox.proveCandidate(candidate, configuration))
          .isInstanceOfSatisfying(
              Verdict.Inconclusive.class,
              verdict -> assertThat(verdict.reason()).contains("the replay engine failed"));
      assertThat(sandbox.getWarmServices()).containsExactly("service");
    }
  }

  @Test
  void startsFromTheArchiveThatAnotherSandboxListed() throws IOException {
    Path jar = directory.resolve("service.jar");
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                    System.out,
                    System.err,
                    "cf",
                    jar.toString(),
                    "-C",
                    ROOT.resolve("replay/target/test-classes").toString(),
                    "com"))
        .isZero();
    String java = JdkTools.getPath("java");
    String mainClass = SampleService.class.getName();
    SandboxOptions options = createOptions().withUnisolatedFallback(entry -> true);
    try (ArchiveCache archives =
            new ArchiveCache(directory.resolve("archives"), options.isolation());
        Sandbox listing = new Sandbox(options, archives);
        Sandbox other = new Sandbox(options, archives)) {
      // Prints where one of the service's classes came from, and exits.
      Configuration probe =
          createConfiguration(
              directory,
              "sh",
              "-c",
              "%s -Xlog:class+load --dry-run -cp %s java.net.http.HttpClient | grep 'http.HttpClient source'"
                  .formatted(java, jar));
      assertThat(other.checkService("service", probe, ReaderSource.NONE).detail())
          .contains("source: jrt:");

      for (int startCount = 0; startCount < ArchiveCache.MIN_START_COUNT; startCount++) {
        Configuration changed =
            createConfiguration(
                directory, java, "-Dstart=" + startCount, "-cp", jar.toString(), mainClass);
        assertThat(listing.checkService("service", changed, ReaderSource.NONE).detail()).isEmpty();
      }
      await().atMost(TIMEOUT).until(() -> !archives.getArchivesByService().isEmpty());

      assertThat(other.checkService("service", probe, ReaderSource.NONE).detail())
          .contains("source: shared objects file");
    }
  }

  @Test
  void retriesWithoutClassSharingOptionsThatAServiceRefuses() {
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "case $JAVA_TOOL_OPTIONS in *ClassList*) exit 1;; esac; exec \"$@\"",
                "wrapper"));
    createSampleConfiguration(directory)
        .services()
        .values()
        .forEach(entry -> command.addAll(entry.command()));
    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      assertThat(
              sandbox
                  .checkService(
                      "service",
                      createConfiguration(directory, command.toArray(String[]::new)),
                      ReaderSource.NONE)
                  .detail())
          .isEmpty();
    }
  }

  @Test
  void endsAJobAtItsTimeout() {
    try (Sandbox sandbox =
        new Sandbox(
            createOptions()
                .withUnisolatedFallback(entry -> true)
                .withJobTimeout(Duration.ofSeconds(2)))) {
      assertThat(
              sandbox
                  .checkService(
                      "service", createConfiguration(directory, "sleep", "600"), ReaderSource.NONE)
                  .detail())
          .contains("timeout of 2 s");
    }
  }

  @Test
  void endsWhenItsWorkerIsKilled() throws IOException {
    Process worker =
        new ProcessBuilder(ConfinedJvm.buildCommand(SandboxIT.class, directory.toString())).start();
    try {
      assertThat(worker.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("true");
      List<ProcessHandle> processes = worker.descendants().toList();

      worker.destroyForcibly();

      awaitExit(processes);
    } finally {
      ProcessTrees.killTree(worker);
    }
  }

  /** The worker of {@link #endsWhenItsWorkerIsKilled}. */
  public static void main(String[] arguments) throws InterruptedException {
    Path directory = Path.of(arguments[0]);
    try (Sandbox sandbox = new Sandbox(createOptions().withUnisolatedFallback(entry -> true))) {
      System.out.println(
          sandbox
              .checkService("service", createSampleConfiguration(directory), ReaderSource.NONE)
              .ready());
      Thread.sleep(2 * TIMEOUT.toMillis());
    }
  }

  /** A zombie is alive but has no command. */
  private static void awaitExit(List<ProcessHandle> processes) {
    assertThat(processes).hasSizeGreaterThanOrEqualTo(2);
    await()
        .atMost(TIMEOUT)
        .until(() -> processes.stream().allMatch(process -> process.info().command().isEmpty()));
  }

  private static SandboxOptions createOptions() {
    return SandboxOptions.createDefault(ROOT.resolve("agent/target/raceproof-agent.jar"));
  }

  private static Configuration createSampleConfiguration(Path directory) {
    return createConfiguration(
        directory,
        JdkTools.getPath("java"),
        "-cp",
        ROOT.resolve("replay/target/test-classes").toString(),
        SampleService.class.getName());
  }

  private static Configuration createConfiguration(Path directory, String... command) {
    ServiceEntry entry =
        new ServiceEntry(
            List.of(command),
            Map.of(),
            directory.toString(),
            SampleService.PORT,
            null,
            TIMEOUT,
            Map.of());
    return new Configuration(Map.of("service", entry), Declarations.NONE, List.of());
  }
}
