package io.raceproof.faulttest.history;

import io.raceproof.protocol.batch.BatchHeader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that the clients of one test sent and got back: the whole input of the checks. Times are
 * microseconds since the epoch, on the clock of the machine that ran the clients.
 *
 * @param emissions what the synthetic services handed to their emitters
 * @param observations each state in which a finding was seen, in time order
 * @param finalFindings the findings after all faults were undone and the cluster had settled
 * @param withdrawnReports the reports that one answer of the API had and the next did not
 * @param leaks the batches and files that hold one of the {@link PlantedSecrets}
 * @param owner null for a test without decisions and a webhook
 */
public record History(
    List<Fault> faults,
    List<SentBatch> batches,
    List<Emission> emissions,
    List<Conflict> conflicts,
    List<Request> requests,
    List<Observation> observations,
    List<Finding> finalFindings,
    List<StatusSample> statusSamples,
    List<CopyCount> copyCounts,
    List<Rerun> reruns,
    List<Lifetime> lifetimes,
    List<String> leaks,
    List<Observation> withdrawnReports,
    List<RosterError> rosterErrors,
    @Nullable OwnerHistory owner) {

  /** One injected fault. {@code recovered} is whether all nodes became ready again. */
  public record Fault(
      String kind,
      String detail,
      long startMicros,
      long undoneMicros,
      long endMicros,
      boolean recovered) {
    /** The kind that lasts from the loss of all controllers' disks until two are restored. */
    public static final String EMPTY_START = "empty_start";
  }

  /** Returns the {@link Fault#EMPTY_START} that overlaps the interval between the two times. */
  public Optional<Fault> findEmptyStart(long startMicros, long endMicros) {
    return faults.stream()
        .filter(fault -> fault.kind().equals(Fault.EMPTY_START))
        .filter(fault -> fault.startMicros() <= endMicros && startMicros <= fault.endMicros())
        .findFirst();
  }

  /**
   * One process of a real service. It must answer requests from {@code readyMicros} until it gets
   * SIGTERM or SIGKILL at {@code signalMicros}. A time that has not come is {@link Long#MAX_VALUE}.
   */
  public record Lifetime(
      String instanceId, long startMicros, long readyMicros, long signalMicros, long endMicros) {
    public static Lifetime startNow(String instanceId) {
      return new Lifetime(
          instanceId, Micros.readClock(), Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public Lifetime markReady() {
      return new Lifetime(
          instanceId, startMicros, limitToNow(readyMicros), signalMicros, endMicros);
    }

    public Lifetime markSignalled() {
      return new Lifetime(
          instanceId, startMicros, readyMicros, limitToNow(signalMicros), endMicros);
    }

    public Lifetime markEnded() {
      return new Lifetime(
          instanceId, startMicros, readyMicros, signalMicros, limitToNow(endMicros));
    }

    private static long limitToNow(long micros) {
      return Math.min(micros, Micros.readClock());
    }
  }

  /** A time in which a fault kept the cluster from knowing whether an instance was running. */
  public record RosterError(Type type, String instanceId, long startMicros, long endMicros) {
    public enum Type {
      DEAD_BUT_LISTED,
      RUNNING_BUT_RETIRED
    }
  }

  /** A count of events that started in one second. */
  public record SecondCount(long epochSecond, long eventCount) {}

  /**
   * One batch that an emitter sent.
   *
   * @param accesses its accesses to the keys of conflicts
   * @param forwardedMicros when a collector could first have received it; {@link Long#MAX_VALUE}
   *     for never
   * @param acknowledgedMicros when a collector first acknowledged it; {@link Long#MAX_VALUE} for
   *     never
   */
  public record SentBatch(
      BatchHeader header,
      Origin origin,
      int byteCount,
      List<SecondCount> counts,
      List<KeyAccess> accesses,
      long sentMicros,
      long forwardedMicros,
      long acknowledgedMicros) {
    public boolean isAcknowledged() {
      return acknowledgedMicros != Long.MAX_VALUE;
    }

    /** Counts the decoded events, whatever the header says. */
    public long countEvents() {
      return counts.stream().mapToLong(SecondCount::eventCount).sum();
    }

    /** Returns the start of the first event's second or, without events, the time of creation. */
    public long getEarliestMicros() {
      return counts.stream()
          .mapToLong(count -> count.epochSecond() * Micros.SECOND)
          .min()
          .orElse(header.createdMicros());
    }

    SentBatch withEarliestTimes(long forwarded, long acknowledged) {
      return new SentBatch(
          header,
          origin,
          byteCount,
          counts,
          accesses,
          sentMicros,
          Math.min(forwardedMicros, forwarded),
          Math.min(acknowledgedMicros, acknowledged));
    }
  }

  public record KeyAccess(String key, long startMicros) {}

  public record Emission(long emitterId, SecondCount count) {}

  /**
   * Two overlapping requests that read and write {@code key}, which no other conflict uses.
   *
   * @param deadline how soon the conflict must be decided
   * @param interrupted whether one of its requests failed, so that its accesses are unknown
   * @param depth the number of services in each request's checkout, or 0 without a checkout
   */
  public record Conflict(
      Kind kind,
      String key,
      long startMicros,
      long endMicros,
      Duration deadline,
      boolean interrupted,
      int depth) {
    /** Two reads, two writes, and a third request's read between them. */
    public static final int ACCESS_COUNT = 5;

    /** Includes one access for each service of each checkout. */
    public int getExpectedAccessCount() {
      return ACCESS_COUNT + 2 * depth;
    }

    /** What the cluster must conclude. */
    public enum Kind {
      /**
       * Synthetic events of a lost update. No service can replay them, so they must yield a finding
       * but no report.
       */
      PROBE,
      /** Real requests that lost an update. */
      HARMFUL,
      /** Real requests to racy code that need no report of their own: a repetition, or no loss. */
      RACY,
      /** Real requests to correct code, or from a client that waits for each response. */
      CORRECT
    }
  }

  /**
   * One request to a real service.
   *
   * @param instanceId the instance that got it or, in a failed checkout, that gave no response
   * @param status 0 if no response came
   */
  public record Request(
      String instanceId, String path, long startMicros, long endMicros, int status) {}

  /** The first time that the API showed {@code finding} in its state and with its reason. */
  public record Observation(long micros, Finding finding) {}

  /** The checked parts of one answer of the status API, which arrived at {@code micros}. */
  public record StatusSample(
      long micros,
      EventCounts events,
      Map<String, EmitterSample> emitters,
      int partitionCount,
      List<CollectorStatus.WindowSecond> windows) {
    public static StatusSample of(long micros, ClusterStatus status) {
      return new StatusSample(
          micros,
          status.events(),
          status.emitters().stream()
              .collect(Collectors.toMap(EmitterStatus::id, EmitterSample::of)),
          status.nodes().stream().mapToInt(NodeStatus::partitionCount).sum(),
          status.windows().recentSeconds());
    }
  }

  /** One emitter in a {@link StatusSample}. */
  public record EmitterSample(EventCounts events, boolean retired, boolean unsealedTail) {
    static EmitterSample of(EmitterStatus status) {
      return new EmitterSample(
          status.events(), status.state() == EmitterStatus.State.RETIRED, status.unsealedTail());
    }
  }

  /** On how many disks an acknowledged batch was after a power loss of all nodes, or a drain. */
  public record CopyCount(BatchId batch, int diskCount) {}

  /**
   * The rerun of an exported report.
   *
   * @param mismatchCount the events by which the bundle's two racing traces differ from what was
   *     sent
   */
  public record Rerun(String bundleName, int exitStatus, int scheduleLength, int mismatchCount) {}
}
