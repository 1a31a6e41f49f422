package io.raceproof.collector.simulation;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.leader.LeaderServices;
import io.raceproof.controller.leader.OccurrenceDeduplicator;
import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.EpochMicros;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.status.ClusterStatus;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The real leader and replicated state, without Raft. Only the admission of candidates is a model,
 * which accepts every offer by default. Thread-safe.
 */
public final class InMemoryController
    implements CollectorRegistry, CandidateSink, Consensus, BlobStore {
  private static final long SLOW_ACCEPT_MICROS = 1_800_000;

  private final LongSupplier clockMicros;
  private final Consumer<Candidate> onCandidate;
  private final ControllerState state = new ControllerState(this);
  private final Map<String, CollectorStatus> statuses = new TreeMap<>();
  private final Map<EmitterRegistration, Long> registeredMicros = new HashMap<>();
  private final Set<Long> answeredEmitterIds = new HashSet<>();
  private LeaderServices leader;
  private OccurrenceDeduplicator deduplicator;
  private long occurrenceCount;
  private boolean accepting = true;
  private boolean retaining;
  private final Set<Witness> attemptedWitnesses = new HashSet<>();
  private volatile boolean slow;
  private long nextAcceptMicros;

  public InMemoryController(LongSupplier clockMicros, Consumer<Candidate> onCandidate) {
    this.clockMicros = clockMicros;
    this.onCandidate = onCandidate;
    try {
      state.applyCommand(new StateCommand.UpgradeFormat().encode());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    startTerm();
  }

  /** Discards everything that is not replicated. */
  synchronized void startTerm() {
    deduplicator = new OccurrenceDeduplicator(getTime());
    leader = new LeaderServices(this, state, this, () -> Configuration.EMPTY, this::getTime);
  }

  synchronized byte[] createBackup() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    state.writeSnapshot(output, () -> {});
    return output.toByteArray();
  }

  synchronized void restoreBackup(byte[] backup) throws IOException {
    state.readSnapshot(new ByteArrayInputStream(backup));
    startTerm();
  }

  @Override
  public String getNodeId() {
    return SimulatedCluster.CONTROLLER_HOST;
  }

  @Override
  public void submitCommand(byte[] command) throws IOException {
    state.applyCommand(command);
  }

  @Override
  public void awaitReadIndex() {}

  @Override
  public BlobId storeBlob(byte[] content) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isVerified(BlobId id) {
    return true;
  }

  @Override
  public byte[] readBlob(BlobId id) {
    throw new UnsupportedOperationException();
  }

  @Override
  public synchronized HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat)
      throws IOException {
    leader.runMaintenance();
    leader.runReviews();
    for (EmitterRegistration emitter : heartbeat.registrations()) {
      registeredMicros.putIfAbsent(emitter, clockMicros.getAsLong());
    }
    heartbeat.answeredTargets().forEach(target -> answeredEmitterIds.add(target.emitterId()));
    if (heartbeat.status() != null) {
      statuses.put(heartbeat.member().id(), heartbeat.status());
    }
    return leader.getService(CollectorRegistry.class).sendHeartbeat(heartbeat);
  }

  @Override
  public synchronized List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) {
    occurrenceCount +=
        offers.stream()
            .mapToLong(offer -> deduplicator.countNewOccurrences(offer, getTime()))
            .sum();
    return offers.stream()
        .map(offer -> new OfferDecision(acceptOffer(), 0, retaining && !accepting))
        .toList();
  }

  private boolean acceptOffer() {
    if (!accepting || clockMicros.getAsLong() < nextAcceptMicros) {
      return false;
    }
    nextAcceptMicros = slow ? clockMicros.getAsLong() + SLOW_ACCEPT_MICROS : 0;
    return true;
  }

  /**
   * A slow controller accepts fewer offers than the workload makes, and always has an assembly in
   * progress.
   */
  synchronized void setSlow(boolean value) {
    slow = value;
  }

  synchronized long getOccurrenceCount() {
    return occurrenceCount;
  }

  synchronized ClusterMap getMap() {
    return state.getMembership().getMap();
  }

  synchronized void setRetaining(boolean value) {
    retaining = value;
  }

  synchronized void setAccepting(boolean value) {
    accepting = value;
  }

  @Override
  public void submitCandidate(PackedCandidate candidate) throws IOException {
    if (slow && attemptedWitnesses.add(candidate.witness())) {
      throw new IOException("the first submission of each candidate times out");
    }
    onCandidate.accept(
        CompressedJson.decodeValue(candidate.compressed().unwrap(), Candidate.class));
  }

  public synchronized void setDraining(String memberId, boolean draining) {
    statuses.remove(memberId);
    callLeader(
        () -> {
          leader.getService(NodeRegistry.class).setDraining(memberId, draining);
          return draining;
        });
  }

  synchronized ClusterStatus getStatus() {
    return callLeader(leader.getService(StatusSource.class)::getStatus);
  }

  synchronized List<String> retireEmitter(String id) {
    return callLeader(() -> leader.getService(EmitterRoster.class).retireEmitter(id));
  }

  public synchronized Optional<CollectorStatus> findStatus(String memberId) {
    return Optional.ofNullable(statuses.get(memberId));
  }

  Optional<EventCounts> findEventCounts(long emitterId) {
    return findEmitterStatus(emitterId).map(EmitterStatus::events);
  }

  Optional<EmitterStatus> findEmitterStatus(long emitterId) {
    return getStatus().emitters().stream()
        .filter(emitter -> emitter.id().equals(EmitterStatus.formatId(emitterId)))
        .findFirst();
  }

  public synchronized Optional<RosterEntry> findRosterEntry(long emitterId) {
    return state.getRoster().findEntry(emitterId);
  }

  /**
   * Returns when a heartbeat first showed the emitter alive after {@code micros}, or {@link
   * Long#MAX_VALUE}.
   */
  synchronized long getSignOfLifeReportMicros(long emitterId, long micros) {
    return registeredMicros.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().origin().emitterId() == emitterId
                    && entry.getKey().aliveMicros() > micros)
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  synchronized boolean hasReceivedProbeAnswer(long emitterId) {
    return answeredEmitterIds.contains(emitterId);
  }

  private Instant getTime() {
    return EpochMicros.toInstant(clockMicros.getAsLong());
  }

  private static <T> T callLeader(SimulatedCollector.ControllerCall<T> request) {
    try {
      return request.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
