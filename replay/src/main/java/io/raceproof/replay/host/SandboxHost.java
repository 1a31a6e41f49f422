package io.raceproof.replay.host;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.io.ProcessTrees;
import io.raceproof.protocol.io.Timeline;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.OperationQuery;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.minimize.GuessingRerun;
import io.raceproof.replay.minimize.MinimizingProver;
import io.raceproof.replay.minimize.ProofInput;
import io.raceproof.replay.minimize.RawVerdict;
import io.raceproof.replay.minimize.TokenGuesses;
import io.raceproof.replay.proof.DismissalStore;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.replay.proof.Prover;
import io.raceproof.replay.redact.CatalogSecrets;
import io.raceproof.replay.redact.OutputRedactor;
import io.raceproof.replay.redact.TokenAliases;
import io.raceproof.replay.slice.CallerBypass;
import io.raceproof.sandbox.build.BuildSelector;
import io.raceproof.sandbox.build.ImageLocks;
import io.raceproof.sandbox.isolation.WrittenFiles;
import io.raceproof.sandbox.redeploy.BuildInstaller;
import io.raceproof.sandbox.testbed.ClassSharing;
import io.raceproof.sandbox.testbed.LocalTestbed;
import io.raceproof.sandbox.testbed.ProcessPool;
import io.raceproof.sandbox.testbed.SandboxLog;
import io.raceproof.sandbox.testbed.ServiceCheck;
import io.raceproof.sandbox.testbed.TestbedSettings;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreNames;
import io.raceproof.stores.api.StoreRelocation;
import io.raceproof.stores.api.StoreSet;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The JVM inside a sandbox, which holds the replay engine and starts the services and private
 * stores. It reads {@link TestbedSettings} and then {@link HostRequest}s from standard input,
 * serves them on its main thread, and exits with all its descendants as soon as that input ends.
 */
public final class SandboxHost {
  private static final int MAX_RELOCATION_COUNT = 32;
  private static final long MEMORY_CHECK_SECONDS = 3;

  private final StoreSet stores;
  private final LocalTestbed testbed;

  private final ImageLocks imageLocks;
  private final BuildSelector builds;
  private final WorkerQueries worker;
  private final DismissalStore dismissals;

  /** Null without isolation, where the host sees the current files. */
  private final @Nullable BuildInstaller installer;

  /** Shared with the testbed and the stores. It changes only between jobs. */
  private final Map<String, ServiceEntry> catalog;

  private CatalogSecrets catalogSecrets;

  /** Knows the secrets of the current job. */
  private volatile OutputRedactor redactor;

  /** Is present during a rerun. */
  private volatile Optional<TokenGuesses> guesses = Optional.empty();

  private SandboxHost(TestbedSettings settings, WorkerQueries worker) throws IOException {
    this.worker = worker;
    imageLocks = new ImageLocks(worker);
    installer =
        settings.isolated() ? new BuildInstaller(worker, settings.memoryLimitBytes() / 4) : null;
    catalog = Collections.synchronizedMap(new LinkedHashMap<>(settings.catalog()));
    builds = new BuildSelector(catalog, imageLocks);
    catalogSecrets = CatalogSecrets.scanCatalog(catalog);
    redactor = new OutputRedactor(catalogSecrets, List.of());
    stores =
        new StoreSet(
            new StoreEnvironment(
                Path.of(settings.scratchDirectory()), catalog, builds::listClassPaths));
    testbed = new LocalTestbed(settings.withCatalog(catalog), stores, worker, builds);
    stores.setRouteListener(testbed.getRouter()::addRoute);
    testbed.setYieldAction(worker::yieldToProofs);
    dismissals = worker.openDismissals(this::hasLostProcess);
  }

  private boolean hasLostProcess() {
    return testbed.getProcessPool().hasKilledProcess() || stores.hasExitedServer();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    JsonPipe pipe = new JsonPipe(System.in, new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    SandboxLog.configureLoggers();
    Runtime.getRuntime().addShutdownHook(new Thread(SandboxHost::killDescendants));
    Thread.currentThread().setUncaughtExceptionHandler(SandboxHost::exitWithFailure);
    TestbedSettings settings = pipe.readMessage(TestbedSettings.class);
    BlockingQueue<HostRequest> requests = new LinkedBlockingQueue<>();
    Thread reader = new Thread(() -> readRequests(pipe, requests), "host-requests");
    reader.setUncaughtExceptionHandler(SandboxHost::exitWithFailure);
    reader.start();
    SandboxHost host = new SandboxHost(settings, new WorkerQueries(pipe, requests));
    host.observeRuns();
    host.redactOutput();
    pipe.writeMessage(host.createReply(null, null));
    var unused =
        Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "memory-limit"))
            .scheduleWithFixedDelay(
                () -> host.enforceMemoryLimit(settings),
                MEMORY_CHECK_SECONDS,
                MEMORY_CHECK_SECONDS,
                TimeUnit.SECONDS);
    // Builds the deserializers before the first job needs them.
    var unusedReader = Json.MAPPER.readerFor(HostRequest.ProveCandidate.class);
    while (true) {
      HostRequest request = requests.take();
      host.testbed.getProcessPool().beginJob();
      host.builds.beginJob(RecordedBuilds.listBuilds(request));
      HostReply reply = host.serveRequest(request);
      host.testbed.getProcessPool().endJob();
      host.imageLocks.retainImages(host.testbed.getProcessPool().listRunningImages());
      if (host.hasLostProcess()) {
        // Any verdict may be the kill's effect, so the worker must see the whole sandbox as killed.
        System.exit(ProcessTrees.SIGKILL_STATUS);
      }
      pipe.writeMessage(reply);
    }
  }

  private void observeRuns() {
    testbed.setEventListener(
        event -> {
          redactor.scanEvent(event);
          guesses.ifPresent(found -> found.addEvent(event));
        });
    testbed.setComparisonListener(
        comparison -> guesses.ifPresent(found -> found.addComparison(comparison)));
  }

  /** Loggers and stack traces print each line through the overridden method. */
  private void redactOutput() {

    System.setErr(
        new PrintStream(System.err, true, StandardCharsets.UTF_8) {
          @Override
          public void print(@Nullable String text) {
            super.print(redactor.maskLine(String.valueOf(text)));
          }
        });
    System.setOut(System.err);
  }

  private HostReply serveRequest(HostRequest request) {
    if (request instanceof HostRequest.ProveCandidate prove) {
      CallerBypass prover =
          new CallerBypass(
              testbed,
              stores,
              prove.declarations(),
              (candidate, readers) ->
                  MinimizingProver.proveCandidate(
                      candidate,
                      readers,
                      prove.provenCauses(),
                      new TokenAliases(catalogSecrets.configuredFields()),
                      source ->
                          new Prover(
                              testbed,
                              stores,
                              prove.declarations(),
                              prove.provenCauses(),
                              source,
                              dismissals)));
      return createReply(
          replayCandidate(
              prove.candidate(),
              (candidate, readers) ->
                  completeVerdict(candidate, prover.proveCandidate(candidate, readers))),
          null);
    }
    if (request instanceof HostRequest.RerunBundle rerun) {
      return createReply(rerunBundle(rerun), null);
    }
    if (request instanceof HostRequest.ReplaceBuilds replacement) {
      return createReply(replaceBuilds(replacement), null);
    }
    if (request instanceof HostRequest.SetArchives archives) {
      testbed.getProcessPool().getClassSharing().setArchives(archives.archivesByService());
      return createReply(null, null);
    }
    ServiceCheck check = testbed.checkService(((HostRequest.CheckService) request).service());
    redactor.scanText(check.detail() + " " + check.unansweredCalls());
    return createReply(null, redactor.maskRecord(check, ServiceCheck.class));
  }

  private Verdict rerunBundle(HostRequest.RerunBundle rerun) {
    Bundle bundle = rerun.bundle();
    Verdict verdict =
        replayCandidate(
            bundle.candidate(),
            (minimized, readers) -> {
              TokenGuesses found =
                  new TokenGuesses(
                      new ProofInput(minimized, bundle.proof().readerExamples()),
                      bundle.proof().diagnosis().resources());
              guesses = Optional.of(found);
              try {
                return new GuessingRerun(
                        found,
                        candidate ->
                            new Prover(
                                    testbed,
                                    stores,
                                    rerun.declarations(),
                                    ProvenCauses.NONE.withAccepted(rerun.acceptedOutcomeIds()),
                                    readers,
                                    DismissalStore.NONE)
                                .rerunBundle(bundle.withCandidate(candidate)))
                    .decideVerdict(minimized);
              } finally {
                guesses = Optional.empty();
              }
            });
    return verdict instanceof Verdict.Reproduced
        ? verdict
        : builds.findMissingBuild().map(Verdict.class::cast).orElse(verdict);
  }

  private Verdict completeVerdict(Candidate candidate, RawVerdict raw) {
    RawVerdict.Minimization minimization = raw.minimization();
    if (minimization == null) {
      return raw.verdict();
    }
    Timeline.logStage(Timeline.Stage.MINIMIZING);
    if (raw.verdict() instanceof Verdict.Reproduced reproduced && !hasLostProcess()) {
      worker.sendMessage(
          new HostMessage.EarlyProof(
              addStartupCalls(candidate, redactProof(candidate, reproduced)).proof(),
              minimization.candidate()));
    }
    return minimization.action().get();
  }

  /** Returns null if the host now runs the new builds. */
  private @Nullable Verdict replaceBuilds(HostRequest.ReplaceBuilds replacement) {
    try {
      testbed.discardBuilds(replacement.services());
      if (installer != null) {
        installer.installFiles(replacement.manifest());
      }
    } catch (IOException | UncheckedIOException | SandboxException e) {
      return new Verdict.Inconclusive(e.toString(), "start a new sandbox");
    }
    catalog.keySet().retainAll(replacement.catalog().keySet());
    catalog.putAll(replacement.catalog());
    catalogSecrets = CatalogSecrets.scanCatalog(catalog);
    stores.forgetBuilds();
    return null;
  }

  private Verdict replayCandidate(
      Candidate candidate, BiFunction<Candidate, ReaderSource, Verdict> replay) {
    redactor = new OutputRedactor(catalogSecrets, candidate.traces());
    Timeline.logStage(Timeline.Stage.REPLAYING, candidate.witness());
    long startNanos = System.nanoTime();
    long launchCount = testbed.getProcessPool().countLaunches();
    long runCount = testbed.countRuns();
    ClassSharing sharing = testbed.getProcessPool().getClassSharing();
    Verdict verdict;
    int disabledCount;
    Set<String> services = candidate.getBuildDigests().keySet();
    // An outdated warm process would differ from a fresh one, which looks like leaked state.
    testbed.discardOutdatedProcesses(services);
    // A service that fails loses its class archive, which may be what crashed its JVM.
    do {
      disabledCount = sharing.countDisabledServices();
      verdict = replayWithRelocation(candidate, replay);
    } while (verdict instanceof Verdict.Inconclusive
        && (sharing.countDisabledServices() > disabledCount
            || testbed.discardOutdatedProcesses(services)));
    Timeline.logStage(Timeline.Stage.REPLAYED, verdict.getClass().getSimpleName());
    LoggerFactory.getLogger(SandboxHost.class)
        .debug(
            "{} in {} ms with {} process starts and {} runs: anomaly {} at {}",
            verdict.getClass().getSimpleName(),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
            testbed.getProcessPool().countLaunches() - launchCount,
            testbed.countRuns() - runCount,
            candidate.witness().anomaly(),
            candidate
                .findEvent(candidate.witness().first())
                .map(event -> event.site().endpoint())
                .orElse(""));
    return verdict instanceof Verdict.Reproduced confirmed
        ? addStartupCalls(candidate, redactProof(candidate, confirmed))
        : redactor.maskVerdict(verdict);
  }

  private Verdict.Reproduced redactProof(Candidate candidate, Verdict.Reproduced confirmed) {
    Candidate minimized = confirmed.minimizedCandidate();
    OperationQuery query = confirmed.missingOperation();
    return new Verdict.Reproduced(
        OutputRedactor.redactProof(
            catalogSecrets,
            minimized == null ? candidate : minimized,
            RecordedBuilds.addImageDigests(confirmed.proof(), builds)),
        minimized,
        query == null ? null : redactor.maskRecord(query, OperationQuery.class));
  }

  /** A rerun starts all services of {@code candidate}. */
  private Verdict.Reproduced addStartupCalls(Candidate candidate, Verdict.Reproduced confirmed) {
    Proof proof = confirmed.proof();
    List<String> services =
        Stream.concat(proof.listServices().stream(), candidate.getBuildDigests().keySet().stream())
            .distinct()
            .toList();
    return new Verdict.Reproduced(
        proof.withFetchedEvidence(
            proof.borrowedEvents(), testbed.getStartupReplies().listRecordings(services)),
        confirmed.minimizedCandidate(),
        confirmed.missingOperation());
  }

  private Verdict replayWithRelocation(
      Candidate candidate, BiFunction<Candidate, ReaderSource, Verdict> replay) {
    for (int relocationCount = 0; relocationCount <= MAX_RELOCATION_COUNT; relocationCount++) {
      try {
        if (stores.beginJob(candidate.traces())) {
          testbed.getProcessPool().stopProcesses();
        }
        return replay.apply(
            candidate, keys -> StoreNames.renameExamples(worker.findReaders(keys), keys));
      } catch (StoreRelocation relocation) {
        SandboxLog.printLine("host", relocation);
      } catch (SandboxException e) {
        return e.toVerdict();
      } catch (IOException | UncheckedIOException e) {
        return new Verdict.Inconclusive(
            "a private store failed: " + e.getMessage(), "run `raceproof doctor`");
      } catch (RuntimeException e) {
        // The next job ends an open run, so the warm processes can stay.
        LoggerFactory.getLogger(SandboxHost.class).error("the replay engine failed", e);
        return new Verdict.Inconclusive(
            "the replay engine failed: " + e, "see the sandbox worker's standard error");
      }
    }
    return new Verdict.Inconclusive(
        "more than "
            + MAX_RELOCATION_COUNT
            + " store addresses differ between the catalog and production",
        "give the catalog's services production's addresses");
  }

  private void enforceMemoryLimit(TestbedSettings settings) {
    testbed.getProcessPool().enforceMemoryLimit();
    if (!settings.isolated()) {
      return;
    }
    // Only an exit frees what services have written.
    long writtenBytes = WrittenFiles.measureOverlayBytes() + WrittenFiles.measureContainerBytes();
    if (writtenBytes > settings.memoryLimitBytes() / 2) {
      exitWithFailure(
          Thread.currentThread(),
          new IOException(
              "services wrote " + writtenBytes + " bytes of files, over half the memory limit"));
    }
  }

  private HostReply createReply(@Nullable Verdict verdict, @Nullable ServiceCheck check) {
    ProcessPool pool = testbed.getProcessPool();
    return new HostReply(
        verdict,
        check,
        pool.listWarmServices(),
        pool.takeBuildPaths(),
        builds.listSelections(),
        stores.estimateMemoryBytes(),
        pool.getClassSharing().takeClassLists());
  }

  private static void readRequests(JsonPipe pipe, BlockingQueue<HostRequest> requests) {
    try {
      while (true) {
        requests.add(pipe.readMessage(HostRequest.class));
      }
    } catch (IOException workerExited) {
      System.exit(0);
    }
  }

  private static void exitWithFailure(Thread thread, Throwable failure) {
    LoggerFactory.getLogger(SandboxHost.class)
        .error("sandbox thread " + thread.getName() + " failed", failure);
    System.exit(1);
  }

  /** In a PID namespace the kernel does this too. */
  private static void killDescendants() {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }
}
