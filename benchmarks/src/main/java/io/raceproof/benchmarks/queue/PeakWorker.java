package io.raceproof.benchmarks.queue;

import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeDirectory;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.cluster.ReplayJob;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.ConsultedReaders;
import io.raceproof.server.rpc.ControlClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Makes the control calls of a sandbox worker, and refutes each job after a fixed time. */
final class PeakWorker {
  static final int SLOT_COUNT = 6;
  private static final int WARM_SERVICE_COUNT = 40;
  private static final int SERVICES_PER_CANDIDATE = 40;
  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final Map<String, Long> FINGERPRINTS =
      LongStream.range(0, GeneratedClasses.SERVICE_COUNT)
          .mapToObj(GeneratedClasses::getService)
          .collect(Collectors.toMap(service -> service, Hashing::hashText));

  private final PeakLoad load;
  private final PeakClasses classes;
  private final String id;
  private final Duration replayDuration;
  private final ReplayQueue queue;
  private final Semaphore idleSlots = new Semaphore(SLOT_COUNT);
  private final Set<Long> runningJobIds = ConcurrentHashMap.newKeySet();

  /** Confined to the thread that leases. */
  private final Set<String> warmServices = new LinkedHashSet<>();

  PeakWorker(
      PeakLoad load,
      PeakClasses classes,
      ControlClient client,
      int index,
      Duration replayDuration) {
    this.load = load;
    this.classes = classes;
    this.replayDuration = replayDuration;
    id = "worker-" + index;
    queue = load.createProxy(client, ReplayQueue.class);
    NodeRegistry registry = load.createProxy(client, NodeRegistry.class);
    NodeDirectory directory = load.createProxy(client, NodeDirectory.class);
    NodeReport report =
        new NodeReport(
            new Member(id, 1, Set.of(Role.SANDBOX), id, "https://127.0.0.1:1", ""),
            0,
            new NodeReport.Sandbox("bubblewrap", SLOT_COUNT, FINGERPRINTS, 0),
            /* configurationInvalid= */ false,
            /* diskFailing= */ false,
            0,
            0);
    load.repeatTask(500, () -> registry.reportNode(report));
    load.repeatTask(5000, directory::listNodes);
    load.repeatTask(5000, client::refreshControllers);
    load.repeatTask(2000, this::renewLeases);
    load.repeatTask(0, this::leaseJob);
  }

  private void renewLeases() throws IOException {
    for (long jobId : runningJobIds) {
      queue.renewLease(id, jobId);
    }
  }

  private void leaseJob() throws IOException, InterruptedException {
    idleSlots.acquire();
    idleSlots.release();
    ReplayJob job = queue.leaseJob(id, warmServices);
    if (job == null) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      return;
    }
    idleSlots.acquire();
    long index = PeakClasses.readIndex(job);
    load.recordLease(index);
    String service = classes.getService(index);
    if (!warmServices.remove(service) && warmServices.size() == WARM_SERVICE_COUNT) {
      warmServices.remove(warmServices.iterator().next());
    }
    warmServices.add(service);
    runningJobIds.add(job.jobId());
    load.startTask(() -> completeJob(job.jobId(), index));
  }

  private void completeJob(long jobId, long index) throws InterruptedException {
    Thread.sleep(replayDuration.toMillis());
    idleSlots.release();
    Map<String, Long> fingerprints =
        LongStream.range(0, SERVICES_PER_CANDIDATE)
            .mapToObj(offset -> GeneratedClasses.getService(Math.abs(index) + offset))
            .collect(Collectors.toMap(service -> service, Hashing::hashText));
    ReplayInputs inputs =
        new ReplayInputs(
            0,
            fingerprints.keySet().stream()
                .collect(Collectors.toMap(service -> service, service -> "5f1c9a7e03b2d846")),
            ConsultedReaders.NONE,
            fingerprints);
    load.completeTask(
        () ->
            queue.completeJob(
                id,
                jobId,
                new Verdict.Refuted("a generated class has no build to replay"),
                inputs));
    load.addCount("verdicts", 1);
    runningJobIds.remove(jobId);
  }
}
