package io.raceproof.controller.leader;

import io.raceproof.controller.state.ClassHistory;
import io.raceproof.controller.state.Conflict;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.JobTable;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.SignatureTable;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides which witnesses become replay jobs. See journal/replay-scheduling.md. */
final class AdmissionService implements CandidateSink {
  static final int MAX_CANDIDATE_BYTES = 4 << 20;
  private static final int MAX_JOBS_PER_SIGNATURE = 16;
  private static final int MAX_OCCURRENCES_PER_COMMAND = 20_000;
  private static final Duration EXCLUSIVE_PERIOD = Duration.ofSeconds(5);
  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(20);

  /**
   * Assemblies that queue for longer than {@link #EXCLUSIVE_PERIOD} are repeated by every
   * collector, and delay new anomalies. Those are exempt from this limit.
   */
  private static final int MAX_RECENT_RESERVATIONS = 64;

  private static final long RETRY_MILLIS_PER_JOB = 5;
  private static final long MAX_RETRY_MILLIS = 30_000;
  private static final OfferDecision ACCEPTED = new OfferDecision(true, 100);
  private static final OfferDecision DEFERRED = new OfferDecision(false, 1000);
  private static final OfferDecision COUNTED = new OfferDecision(false, 2000);
  private static final OfferDecision RESAMPLE_DEFERRED = new OfferDecision(false, 5000);

  private final StateAccess access;
  private final NodeService nodes;

  /**
   * Accepted offers whose candidates have not arrived, oldest first. One collector assembles each.
   */
  private final Map<ReservationKey, Reservation> reservations = new LinkedHashMap<>();

  private final Map<Signature, Long> unsavedOccurrences = new LinkedHashMap<>();
  private long shedCount;

  private record ReservationKey(
      Signature signature, long classId, Anomaly anomaly, boolean complete) {
    static ReservationKey of(Witness witness, boolean complete) {
      return new ReservationKey(
          witness.signature(), complete ? witness.classId() : 0, witness.anomaly(), complete);
    }
  }

  private record Reservation(Witness witness, Instant acceptedAt) {}

  AdmissionService(StateAccess access, NodeService nodes) {
    this.access = access;
    this.nodes = nodes;
  }

  @Override
  public List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) throws IOException {
    int slotCount = nodes.countSlots();
    return access.callLocked(
        state -> {
          expireReservations();
          return offers.stream().map(offer -> decideOffer(state, offer, slotCount)).toList();
        });
  }

  @Override
  public void submitCandidate(Candidate candidate) throws IOException {
    Witness witness = candidate.witness();
    boolean complete = candidate.missingEvidence().isEmpty();
    byte[] compressed = complete ? CompressedJson.encodeValue(candidate) : new byte[0];
    if (!complete || compressed.length > MAX_CANDIDATE_BYTES) {
      String reason =
          complete
              ? "the compressed traces have "
                  + compressed.length
                  + " bytes; the limit is "
                  + MAX_CANDIDATE_BYTES
              : access.callLocked(
                  state ->
                      MissingEvidenceText.describeAll(
                          state.getRoster(), candidate.missingEvidence()));
      access.commitCommand(
          new StateCommand.MarkIncomplete(
              witness, Conflict.of(candidate), reason, access.getTime()));
    } else if (witness.anomaly() == Anomaly.NONE
        && countJobs() >= getQueueLimit(Priority.NEW_CLASS, 0)) {
      // Its reservation has expired. A failure would make the collector resend it and pin its log.
      access.runLocked(state -> shedCount++);
    } else if (countJobs() >= JobTable.MAX_JOBS) {
      throw new IOException("the replay queue is full at " + JobTable.MAX_JOBS + " jobs");
    } else {
      access.commitCommand(
          new StateCommand.EnqueueCandidate(
              witness, Conflict.of(candidate), Bytes.wrap(compressed), access.getTime()));
    }
    // Assembly can find that a complete offer's traces are partial, so either key may hold it.
    access.runLocked(
        state ->
            reservations
                .values()
                .removeIf(
                    reservation ->
                        reservation.witness().first().equals(witness.first())
                            && reservation.witness().second().equals(witness.second())));
  }

  private int countJobs() throws IOException {
    return access.callLocked(state -> state.getJobs().listJobs().size());
  }

  private OfferDecision decideOffer(ControllerState state, WitnessOffer offer, int slotCount) {
    Witness witness = offer.witness();
    Instant now = access.getTime();
    unsavedOccurrences.merge(witness.signature(), offer.occurrenceCount(), Long::sum);
    SignatureHistory history = state.getSignatures().getHistory(witness.signature());
    if (history.isProven(witness, state.getReports())) {
      return COUNTED;
    }
    ReservationKey key = ReservationKey.of(witness, offer.complete());
    Reservation reservation = reservations.get(key);
    if (reservation != null && now.isBefore(reservation.acceptedAt().plus(EXCLUSIVE_PERIOD))) {
      return reservation.witness().equals(witness) ? ACCEPTED : DEFERRED;
    }
    OfferDecision decision;
    if (offer.complete()) {
      decision = decideReplay(state.getJobs(), history, witness, slotCount);
    } else {
      decision =
          history.shouldShowIncomplete(witness, now) && canStartAssembly() ? ACCEPTED : DEFERRED;
    }
    if (decision.accepted()) {
      reservations.put(key, new Reservation(witness, now));
    }
    return decision;
  }

  private OfferDecision decideReplay(
      JobTable jobs, SignatureHistory history, Witness witness, int slotCount) {
    ClassHistory classHistory = history.getClassHistory(witness);
    long classJobCount = jobs.countClassJobs(history.getId(), classHistory.witnessClass());
    if (classJobCount >= classHistory.getMaxQueuedCount()) {
      return deferBehindQueue(jobs);
    }
    int jobCount = jobs.listJobs().size() + reservations.size();
    long nowMillis = access.getTime().toEpochMilli();
    if (classHistory.getDueMillis(/* idle= */ jobCount < slotCount) > nowMillis) {
      // The sandboxes may be idle by the earlier of the two due times.
      long idleDelayMillis = classHistory.getDueMillis(/* idle= */ true) - nowMillis;
      return idleDelayMillis > 0
          ? new OfferDecision(false, Math.min(idleDelayMillis, MAX_RETRY_MILLIS))
          : RESAMPLE_DEFERRED;
    }
    Priority priority = history.getPriority(witness, classJobCount > 0);
    long samePriorityCount =
        jobs.listGroupJobs(history.getId()).stream()
            .filter(job -> job.priority() == priority)
            .count();
    if (jobCount < getQueueLimit(priority, slotCount)
        && samePriorityCount < MAX_JOBS_PER_SIGNATURE) {
      return priority == Priority.NEW_ANOMALY || canStartAssembly() ? ACCEPTED : DEFERRED;
    }
    if (priority == Priority.NEW_ANOMALY || priority == Priority.NEW_CLASS) {
      shedCount++;
      return priority == Priority.NEW_ANOMALY ? DEFERRED : deferBehindQueue(jobs);
    }
    return RESAMPLE_DEFERRED;
  }

  /** Every collector repeats each deferred offer, so the delay grows with the number of jobs. */
  private static OfferDecision deferBehindQueue(JobTable jobs) {
    return new OfferDecision(
        false,
        Math.max(DEFERRED.retryAfterMillis(), RETRY_MILLIS_PER_JOB * jobs.listJobs().size()));
  }

  private boolean canStartAssembly() {
    Instant cutoff = access.getTime().minus(EXCLUSIVE_PERIOD);
    return reservations.values().stream()
            .filter(reservation -> reservation.acceptedAt().isAfter(cutoff))
            .count()
        < MAX_RECENT_RESERVATIONS;
  }

  /** Lower priorities stop earlier, which reserves queue capacity for the higher ones. */
  private static int getQueueLimit(Priority priority, int slotCount) {
    return switch (priority) {
      case NEW_ANOMALY -> JobTable.MAX_JOBS;
      case NEW_CLASS, REPEATED_ANOMALY, RERUN -> JobTable.MAX_JOBS * 3 / 4;
      case RESAMPLE -> 4 * slotCount;
    };
  }

  private void expireReservations() {
    Instant now = access.getTime();
    reservations
        .values()
        .removeIf(reservation -> reservation.acceptedAt().plus(RESERVATION_TIMEOUT).isBefore(now));
  }

  /** A count is dropped if its commit fails, so counts can be low but are never added twice. */
  void saveOccurrences() throws IOException {
    List<StateCommand.Occurrences> batch =
        access.callLocked(
            state -> {
              expireReservations();
              Set<Signature> reserved =
                  reservations.keySet().stream()
                      .map(ReservationKey::signature)
                      .collect(Collectors.toSet());
              Predicate<Signature> isStored =
                  signature ->
                      state
                          .getSignatures()
                          .findHistory(SignatureTable.getId(signature))
                          .isPresent();
              unsavedOccurrences.keySet().removeIf(isStored.or(reserved::contains).negate());
              List<StateCommand.Occurrences> stored =
                  unsavedOccurrences.entrySet().stream()
                      .filter(entry -> isStored.test(entry.getKey()))
                      .limit(MAX_OCCURRENCES_PER_COMMAND)
                      .map(entry -> new StateCommand.Occurrences(entry.getKey(), entry.getValue()))
                      .toList();
              stored.forEach(occurrences -> unsavedOccurrences.remove(occurrences.signature()));
              return stored;
            });
    if (!batch.isEmpty()) {
      access.commitCommand(new StateCommand.AddOccurrences(batch));
    }
  }

  /** The caller holds the state's monitor. */
  int countReservations() {
    expireReservations();
    return reservations.size();
  }

  /** The caller holds the state's monitor. */
  long getShedCount() {
    return shedCount;
  }
}
