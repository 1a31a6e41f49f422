package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.Job;
import io.raceproof.controller.state.Priority;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.controller.state.SignatureTable;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.controller.state.WitnessClass;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Backlogs;
import io.raceproof.protocol.witness.MissingEvidence.Cause;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Receives the collectors' offers and candidates. {@link OfferPolicy} decides on the offers. */
final class AdmissionService implements CandidateSink {
  private static final int MAX_OCCURRENCES_PER_COMMAND = 20_000;
  private static final int MAX_CLASSES_PER_COMMAND = 5000;

  /** Bounds the time for which a heartbeat waits for the state's lock. */
  private static final int MAX_OFFERS_PER_LOCK = 32;

  /** Finding the backlogs reads the whole queue. */
  private static final Duration BACKLOGS_LIFETIME = Duration.ofSeconds(5);

  private static final String FULL_QUEUE_REASON =
      "the replay queue and its overflow were full, so this occurrence was not replayed; "
          + "add sandbox workers";

  /** The causes that the deletion of analyzed batches can produce. */
  private static final Set<Cause> RETENTION_CAUSES =
      Set.of(Cause.MISSING_BATCH, Cause.EVICTED, Cause.PARTIAL_TRACE);

  private final StateAccess access;
  private final NodeService nodes;
  private final BulkQueues queues;
  private final OfferSpacing spacing = new OfferSpacing();
  private final UntestedClasses untested;
  private final SpeculativeJobs speculations;
  private final Reservations reservations = new Reservations();
  private final FirstOfferTimes firstOfferTimes = new FirstOfferTimes();
  private final OfferPolicy policy;
  private final SuppressionFilter suppressions;
  private final OccurrenceDeduplicator deduplicator;
  private final Map<Signature, Long> unsavedOccurrences = new LinkedHashMap<>();
  private Backlogs backlogs = new Backlogs(List.of());
  private Instant backlogsExpireAt = Instant.MIN;

  AdmissionService(
      StateAccess access,
      NodeService nodes,
      BulkQueues queues,
      UntestedClasses untested,
      DrainRate drainRate,
      SpeculativeJobs speculations,
      SuppressionFilter suppressions) {
    this.suppressions = suppressions;
    this.speculations = speculations;
    this.access = access;
    this.deduplicator = new OccurrenceDeduplicator(access.getTime());
    this.nodes = nodes;
    this.queues = queues;
    this.untested = untested;
    this.policy = new OfferPolicy(reservations, untested, drainRate, suppressions);
  }

  @Override
  public List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) throws IOException {
    List<OfferDecision> decisions = new ArrayList<>();
    while (decisions.size() < offers.size()) {
      int endIndex = Math.min(offers.size(), decisions.size() + MAX_OFFERS_PER_LOCK);
      decisions.addAll(decideOffers(offers.subList(decisions.size(), endIndex)));
    }
    return decisions;
  }

  private List<OfferDecision> decideOffers(List<WitnessOffer> offers) throws IOException {
    int slotCount = nodes.countSlots();
    return access.callLocked(
        state -> {
          Instant now = access.getTime();
          reservations.removeExpired(now);
          spacing.recordOffers(offers.size(), queues.offers().getBusyTime(), now);
          policy.scaleLimits(state.getMembership().getMap().collectors().size(), spacing);
          for (WitnessOffer offer : offers) {
            long count = deduplicator.countNewOccurrences(offer, now);
            if (count > 0) {
              unsavedOccurrences.merge(offer.witness().signature(), count, Long::sum);
            }
          }
          QueueCapacity capacity =
              QueueCapacity.measureQueue(state, slotCount, access.getFreeBlobBytes());
          return offers.stream()
              .map(
                  offer ->
                      policy
                          .decideOffer(state, offer, capacity, now)
                          .withClassAge(firstOfferTimes.recordOffer(offer.witness(), now)))
              .toList();
        });
  }

  @Override
  public void submitCandidate(PackedCandidate candidate) throws IOException {
    Witness witness = candidate.witness();
    Instant queuedAt = access.getTime().minus(queues.candidates().getDelay());
    if (!candidate.missingEvidence().isEmpty()) {
      markIncomplete(candidate);
    } else if (!access.callLocked(
        state -> suppressions.isRedundant(state, candidate, access.getTime()))) {
      enqueueCandidate(candidate);
    }
    access.runLocked(
        state -> {
          Instant now = access.getTime();
          reservations.releaseWitness(witness);
          reservations.getScale().recordCandidate(Duration.between(queuedAt, now), now);
        });
  }

  @Override
  public void submitSpeculativeCandidate(PackedCandidate candidate) throws IOException {
    BlobId blob = BlobId.of(candidate.compressed().unwrap());
    access.runLocked(
        state -> {
          // The final candidate releases the reservation, and may have overtaken this call.
          if (reservations.containsWitness(candidate.witness())) {
            speculations.addCandidate(state, candidate, blob, access.getTime());
          }
        });
  }

  private void enqueueCandidate(PackedCandidate candidate) throws IOException {
    Witness witness = candidate.witness();
    if (access.callLocked(state -> hasCapacity(state, candidate))) {
      BlobId stored = access.storeBlob(candidate.compressed().unwrap());
      access.commitInBatch(
          new StateCommand.EnqueueCandidate(
              witness,
              candidate.conflict(),
              stored,
              access.getTime(),
              /* samplesReports= */ true,
              candidate.repeatsCall()));
    } else if (access.callLocked(state -> isUntested(state, witness))) {
      // A failure would make the collector resend the traces and retain its log.
      access.commitCommand(
          new StateCommand.MarkIncomplete(
              witness, candidate.conflict(), FULL_QUEUE_REASON, access.getTime()));
      access.runLocked(state -> untested.markDropped(witness, access.getTime()));
    }
  }

  private void markIncomplete(PackedCandidate candidate) throws IOException {
    if (access.callLocked(state -> isExpiredRepeat(state, candidate))) {
      return;
    }
    Witness witness = candidate.witness();
    String reason =
        access.callLocked(
            state ->
                MissingEvidenceText.describeAll(state.getRoster(), candidate.missingEvidence()));
    access.commitInBatch(
        new StateCommand.MarkIncomplete(witness, candidate.conflict(), reason, access.getTime()));
  }

  /**
   * A rebuilt shard offers old witnesses again, and retention may have deleted their evidence. Such
   * a candidate must not override the verdict on a complete candidate of its class.
   */
  private static boolean isExpiredRepeat(ControllerState state, PackedCandidate candidate) {
    if (!candidate.missingEvidence().stream()
        .allMatch(evidence -> RETENTION_CAUSES.contains(evidence.cause()))) {
      return false;
    }
    Witness witness = candidate.witness();
    SignatureHistory history = state.getSignatures().getHistory(witness.signature());
    return TimeUnit.MILLISECONDS.toMicros(history.getClassHistory(witness).lastReplayMillis())
            > witness.endMicros()
        || state.getJobs().listGroupJobs(history.getId()).stream()
            .anyMatch(job -> witness.equals(job.witness()));
  }

  /** The collector has dropped the witness, so only a full overflow refuses its candidate. */
  private boolean hasCapacity(ControllerState state, PackedCandidate candidate) {
    Witness witness = candidate.witness();
    Priority priority =
        witness.anomaly() == Anomaly.NONE ? Priority.NEW_CLASS : Priority.NEW_ANOMALY;
    QueueCapacity capacity =
        QueueCapacity.measureQueue(state, nodes.countSlots(), access.getFreeBlobBytes());
    return !capacity.isOverflowFull()
        || (!Job.isExpiring(witness, access.getTime())
            && !candidate.conflict().hints().likelyHarmless()
            && capacity.canAdmit(priority, /* recent= */ true, /* reservationCount= */ 0))
        || capacity.canBypassBacklogs(getBacklogs(state), witness);
  }

  private Backlogs getBacklogs(ControllerState state) {
    Instant now = access.getTime();
    if (!now.isBefore(backlogsExpireAt)) {
      backlogs = new Backlogs(state.getJobs().listJobs().stream().map(Job::witness).toList());
      backlogsExpireAt = now.plus(BACKLOGS_LIFETIME);
    }
    return backlogs;
  }

  private static boolean isUntested(ControllerState state, Witness witness) {
    return state
            .getSignatures()
            .getHistory(witness.signature())
            .getClassHistory(witness)
            .replayCount()
        == 0;
  }

  void expireOffers() {
    access.runLocked(
        state -> {
          reservations.removeExpired(access.getTime());
          untested.shedExpired(state.getMembership().getMap(), access.getTime());
        });
  }

  /** Marks the newly deferred classes in the state, so that their signatures are not refuted. */
  void saveUntestedClasses() throws IOException {
    List<ClassKey> keys = access.callLocked(state -> untested.takeUnsavedClasses());
    List<StateCommand.UntestedClass> marks = new ArrayList<>();
    access.forEachLocked(
        keys,
        (state, key) -> {
          String id = SignatureTable.getId(key.signature());
          WitnessClass witnessClass = new WitnessClass(key.classId(), key.anomaly());
          if (state.hasFormat(5)
              && state.getSignatures().lacksUntestedMark(id, witnessClass, state.getJobs())) {
            marks.add(new StateCommand.UntestedClass(id, witnessClass));
          }
        });
    try {
      for (int start = 0; start < marks.size(); start += MAX_CLASSES_PER_COMMAND) {
        access.commitInBatch(
            new StateCommand.MarkUntested(
                marks.subList(start, Math.min(marks.size(), start + MAX_CLASSES_PER_COMMAND))));
      }
    } catch (IOException e) {
      access.runLocked(state -> untested.restoreUnsavedClasses(keys));
      throw e;
    }
  }

  /** A count is dropped if its commit fails, so counts can be low but are never added twice. */
  void saveOccurrences() throws IOException {
    List<StateCommand.Occurrences> batch =
        access.callLocked(
            state -> {
              Set<Signature> reserved = reservations.listSignatures();
              List<StateCommand.Occurrences> stored = new ArrayList<>();
              for (var entries = unsavedOccurrences.entrySet().iterator();
                  entries.hasNext() && stored.size() < MAX_OCCURRENCES_PER_COMMAND; ) {
                Map.Entry<Signature, Long> entry = entries.next();
                Signature signature = entry.getKey();
                if (state
                    .getSignatures()
                    .findHistory(SignatureTable.getId(signature))
                    .isPresent()) {
                  stored.add(new StateCommand.Occurrences(signature, entry.getValue()));
                  entries.remove();
                } else if (!untested.hasDeferredClass(signature) && !reserved.contains(signature)) {
                  entries.remove();
                }
              }
              return stored;
            });
    if (!batch.isEmpty()) {
      access.commitCommand(new StateCommand.AddOccurrences(batch));
    }
  }

  /** The caller holds the state's lock. */
  boolean isCongested() {
    return reservations.getScale().isCongested(access.getTime());
  }

  /** The caller holds the state's lock. */
  int countReservations() {
    return reservations.getCount();
  }

  /** The caller holds the state's lock while it uses the result. */
  UntestedClasses getUntestedClasses() {
    return untested;
  }
}
