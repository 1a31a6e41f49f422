package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.finding.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Workers that report and lease as real ones do, and refute each job after a fixed time. Each keeps
 * the services of its last jobs warm. Thread-safe.
 */
final class StandInWorkers implements AutoCloseable {
  private static final int SLOTS_PER_WORKER = 20;
  private static final int WARM_SERVICE_COUNT = 40;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final long REPORT_INTERVAL_MILLIS = 500;

  private final ReplayQueue queue;
  private final NodeRegistry registry;
  private final Duration replayDuration;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("stand-in", task));
  private final CountDownLatch leasingStarted = new CountDownLatch(1);

  /** By the index of each leased class, the {@link System#nanoTime} of its first lease. */
  private final Map<Long, Long> leaseTimes = new ConcurrentHashMap<>();

  private final Set<Long> refutedJobIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong leaseCount = new AtomicLong();
  private final AtomicLong warmLeaseCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  /** Starts the workers' node reports. */
  StandInWorkers(ControllerCluster cluster, int slotCount, Duration replayDuration) {
    queue = cluster.createProxy(ReplayQueue.class);
    registry = cluster.createProxy(NodeRegistry.class);
    this.replayDuration = replayDuration;
    for (int firstSlot = 0; firstSlot < slotCount; firstSlot += SLOTS_PER_WORKER) {
      String id = "worker-" + firstSlot / SLOTS_PER_WORKER;
      int workerSlotCount = Math.min(SLOTS_PER_WORKER, slotCount - firstSlot);
      startTask(() -> sendReports(id, workerSlotCount));
      startTask(() -> dispatchJobs(id, workerSlotCount));
    }
  }

  void startLeasing() {
    leasingStarted.countDown();
  }

  Optional<Long> findLeaseNanos(long classIndex) {
    return Optional.ofNullable(leaseTimes.get(classIndex));
  }

  long getVerdictCount() {
    return refutedJobIds.size();
  }

  long getLeaseCount() {
    return leaseCount.get();
  }

  long getWarmLeaseCount() {
    return warmLeaseCount.get();
  }

  long getFailureCount() {
    return failureCount.get();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void sendReports(String id, int slotCount) throws IOException, InterruptedException {
    NodeReport report =
        new NodeReport(
            new Member(id, 1, Set.of(Role.SANDBOX), id, "http://" + id + ".invalid", ""),
            0,
            new NodeReport.Sandbox("bubblewrap", slotCount, Map.of(), 0),
            /* configurationInvalid= */ false,
            /* diskFailing= */ false,
            0,
            0);
    while (!threads.isShutdown()) {
      registry.reportNode(report);
      Thread.sleep(REPORT_INTERVAL_MILLIS);
    }
  }

  private void dispatchJobs(String id, int slotCount) throws IOException, InterruptedException {
    leasingStarted.await();
    Semaphore idleSlots = new Semaphore(slotCount);
    Set<String> warmServices = new LinkedHashSet<>();
    while (!threads.isShutdown()) {
      idleSlots.acquire();
      ReplayJob job = queue.leaseJob(id, warmServices);
      if (job == null) {
        idleSlots.release();
        Thread.sleep(POLL_INTERVAL_MILLIS);
        continue;
      }
      long classIndex = job.decodeCandidate().witness().first().traceId();
      leaseTimes.putIfAbsent(classIndex, System.nanoTime());
      leaseCount.incrementAndGet();
      String service = GeneratedClasses.getService(classIndex);
      if (warmServices.remove(service)) {
        warmLeaseCount.incrementAndGet();
      } else if (warmServices.size() == WARM_SERVICE_COUNT) {
        warmServices.remove(warmServices.iterator().next());
      }
      warmServices.add(service);
      startTask(
          () -> {
            Thread.sleep(replayDuration.toMillis());
            queue.completeJob(
                id,
                job.jobId(),
                new Verdict.Refuted("a generated class has no build to replay"),
                ReplayInputs.NONE);
            refutedJobIds.add(job.jobId());
            idleSlots.release();
          });
    }
  }

  private void startTask(Task task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            if (!threads.isShutdown()) {
              failureCount.incrementAndGet();
              System.err.println("bench: a stand-in worker failed: " + e);
            }
          }
        });
  }
}
