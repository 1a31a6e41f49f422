package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.raceproof.protocol.cluster.CollectorDirectory;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.plan.TraceBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of the sandbox itself neither decide a race nor hold a slot again and again. */
class SandboxFailureIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SERVICE = "shop";

  private final SandboxOptions options =
      SandboxOptions.createDefault(
              Path.of(System.getProperty("raceproof.root"), "agent/target/raceproof-agent.jar"))
          .withSlotCount(1)
          .withUnisolatedFallback(entry -> true);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killedJobGetsNoVerdict(boolean killsHost) throws IOException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(1);
    AtomicReference<Configuration> configuration =
        new AtomicReference<>(createConfiguration(TIMEOUT, "sleep", "600"));
    try (SandboxWorker worker = createWorker(queue, configuration)) {
      worker.start();
      ProcessHandle service =
          await().atMost(TIMEOUT).until(SandboxFailureIT::findSleep, Optional::isPresent).get();

      (killsHost ? service.parent().orElseThrow() : service).destroyForcibly();
      await().atMost(TIMEOUT).until(() -> worker.getStatus().busySlotCount() == 0);
      configuration.set(createConfiguration(TIMEOUT, "false"));
      queue.addJob(2);

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
      assertThat(queue.completedJobIds).containsExactly(2L);
    }
  }

  @Test
  void jobThatTimesOutDuringAPauseGetsNoVerdict() throws IOException, InterruptedException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(1);
    AtomicReference<Configuration> configuration =
        new AtomicReference<>(createConfiguration(Duration.ofSeconds(6), "sleep", "600"));
    try (SandboxWorker worker = createWorker(queue, configuration)) {
      worker.start();
      await().atMost(TIMEOUT).until(() -> findSleep().isPresent());

      String pid = String.valueOf(ProcessHandle.current().pid());
      new ProcessBuilder("sh", "-c", "kill -STOP $0; sleep 7; kill -CONT $0", pid)
          .start()
          .waitFor();
      await().atMost(TIMEOUT).until(() -> worker.getStatus().busySlotCount() == 0);
      configuration.set(createConfiguration(TIMEOUT, "false"));
      queue.addJob(2);

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
      assertThat(queue.completedJobIds).containsExactly(2L);
    }
  }

  @Test
  void slotWhoseHostCannotStartDecidesNothingUntilItRecovers() throws IOException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(1);
    queue.addJob(2);
    try (SandboxWorker worker =
        createWorker(queue, new AtomicReference<>(createConfiguration(TIMEOUT, "false")))) {
      Path archiveDirectory = directory.resolve("data/class-archives");
      Files.delete(archiveDirectory);
      Files.createFile(archiveDirectory);
      worker.start();
      await()
          .atMost(TIMEOUT)
          .until(() -> worker.countUsableSlots() == 0 || !queue.completedJobIds.isEmpty());
      assertThat(queue.completedJobIds).isEmpty();
      assertThat(queue.jobs).hasSize(1);

      Files.delete(archiveDirectory);

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
      assertThat(queue.completedJobIds).containsExactly(2L);
      assertThat(worker.countUsableSlots()).isEqualTo(1);
    }
  }

  @Test
  void preemptedJobGetsNoVerdictAndFreesItsSlot() throws IOException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(1);
    AtomicReference<Configuration> configuration =
        new AtomicReference<>(createConfiguration(TIMEOUT.multipliedBy(2), "sleep", "600"));
    try (SandboxWorker worker = createWorker(queue, configuration)) {
      worker.start();
      await().atMost(TIMEOUT).until(() -> findSleep().isPresent());
      configuration.set(createConfiguration(TIMEOUT, "false"));
      queue.addJob(2);

      queue.preemptedJobId = 1;

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
      assertThat(queue.completedJobIds).containsExactly(2L);
      await().atMost(TIMEOUT).until(() -> findSleep().isEmpty());
    }
  }

  @Test
  void jobsOfOneConflictRunInTurnAndLeaveOtherSlotsIdle() throws IOException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(1);
    queue.addJob(2);
    AtomicReference<Configuration> configuration =
        new AtomicReference<>(createConfiguration(TIMEOUT.multipliedBy(2), "sleep", "600"));
    try (SandboxWorker worker = createWorker(queue, configuration, options.withSlotCount(2))) {
      worker.start();
      ProcessHandle service =
          await().atMost(TIMEOUT).until(SandboxFailureIT::findSleep, Optional::isPresent).get();
      await().atMost(TIMEOUT).until(() -> queue.renewedJobIds.contains(2L));
      assertThat(worker.getStatus().busySlotCount()).isEqualTo(1);

      configuration.set(createConfiguration(TIMEOUT, "false"));
      service.destroyForcibly();

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
    }
  }

  @Test
  void jobBehindACancelledSpeculationKeepsItsLeaseAndRuns() throws IOException {
    FixedQueue queue = new FixedQueue();
    queue.addJob(-2);
    queue.addJob(2);
    AtomicReference<Configuration> configuration =
        new AtomicReference<>(createConfiguration(TIMEOUT.multipliedBy(2), "sleep", "600"));
    try (SandboxWorker worker = createWorker(queue, configuration, options.withSlotCount(2))) {
      worker.start();
      await().atMost(TIMEOUT).until(() -> findSleep().isPresent());
      await().atMost(TIMEOUT).until(() -> queue.renewedJobIds.contains(2L));
      configuration.set(createConfiguration(TIMEOUT, "false"));

      queue.preemptedJobId = -2;

      await().atMost(TIMEOUT).until(() -> queue.completedJobIds.contains(2L));
      assertThat(queue.completedJobIds).containsExactly(2L);
    }
  }

  @Test
  void serviceThatHungAtStartUpIsNotStartedAgain() {
    // Each start prints a different line.
    Configuration configuration =
        createConfiguration(Duration.ofSeconds(6), "sh", "-c", "echo start $$; exec sleep 600");
    try (Sandbox sandbox = new Sandbox(options)) {
      String first = sandbox.checkService(SERVICE, configuration, ReaderSource.NONE).detail();

      assertThat(first).contains("within 6 s", "output: start");
      assertThat(sandbox.checkService(SERVICE, configuration, ReaderSource.NONE).detail())
          .isEqualTo(first);
    }
  }

  private SandboxWorker createWorker(FixedQueue queue, AtomicReference<Configuration> configuration)
      throws IOException {
    return createWorker(queue, configuration, options);
  }

  private SandboxWorker createWorker(
      FixedQueue queue, AtomicReference<Configuration> configuration, SandboxOptions options)
      throws IOException {
    return new SandboxWorker(
        "worker",
        queue,
        CollectorDirectory.NONE,
        configuration::get,
        () -> 0,
        options,
        directory.resolve("data"));
  }

  private static Optional<ProcessHandle> findSleep() {
    return ProcessHandle.current()
        .descendants()
        .filter(process -> process.info().command().orElse("").endsWith("/sleep"))
        .findFirst();
  }

  private Configuration createConfiguration(Duration startupTimeout, String... command) {
    ServiceEntry entry =
        new ServiceEntry(
            List.of(command), Map.of(), directory.toString(), 8080, null, startupTimeout, Map.of());
    return new Configuration(Map.of(SERVICE, entry), Declarations.NONE, List.of());
  }

  private static final class FixedQueue implements ReplayQueue {
    final Queue<ReplayJob> jobs = new ConcurrentLinkedQueue<>();
    final List<Long> completedJobIds = new CopyOnWriteArrayList<>();
    final List<Long> renewedJobIds = new CopyOnWriteArrayList<>();
    volatile long preemptedJobId = -1;

    void addJob(long jobId) {
      Candidate candidate =
          TraceBuilder.createCandidate(
              new TraceBuilder(1, 100, 140)
                  .addAccess(110, AccessType.READ, "stock", 0)
                  .addAccess(120, AccessType.WRITE, "stock", 1),
              new TraceBuilder(2, 100, 140)
                  .addAccess(110, AccessType.READ, "stock", 0)
                  .addAccess(120, AccessType.WRITE, "stock", 2));
      jobs.add(new ReplayJob(jobId, PackedCandidate.of(candidate).compressed(), null));
    }

    @Override
    public ReplayJob leaseJob(String workerId, Set<String> warmServices) {
      return jobs.poll();
    }

    @Override
    public LeaseStatus renewLease(String workerId, long jobId) {
      renewedJobIds.add(jobId);
      return jobId == preemptedJobId ? LeaseStatus.PREEMPTED : LeaseStatus.RENEWED;
    }

    @Override
    public void completeJob(String workerId, long jobId, Verdict verdict, ReplayInputs inputs) {
      completedJobIds.add(jobId);
    }
  }
}
