package io.raceproof.collector.simulation;

import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.OfferDecision;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.RosterEntry;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The controller's side of {@link CollectorRegistry} and {@link CandidateSink}, without Raft. It
 * accepts every offer by default. Thread-safe.
 */
public final class InMemoryController implements CollectorRegistry, CandidateSink {
  private static final long EXPIRY_MICROS = 3_000_000;
  private static final long SLOW_ACCEPT_MICROS = 1_800_000;

  private final LongSupplier clockMicros;
  private final Consumer<Candidate> onCandidate;
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, Long> heartbeatMicros = new HashMap<>();
  private final Map<String, CollectorStatus> statuses = new TreeMap<>();
  private final Map<Long, RosterEntry> roster = new LinkedHashMap<>();
  private final Map<Long, Long> registeredMicros = new HashMap<>();
  private final Map<Long, EmitterProgress> progress = new HashMap<>();
  private final Map<String, Set<Long>> patterns = new TreeMap<>();
  private final Set<String> drainingIds = new HashSet<>();
  private ClusterMap map = ClusterMap.EMPTY;
  private long rosterVersion;
  private long occurrenceCount;
  private boolean accepting = true;
  private boolean retaining;
  private final Set<Witness> attemptedWitnesses = new HashSet<>();
  private volatile boolean slow;
  private long nextAcceptMicros;

  public InMemoryController(LongSupplier clockMicros, Consumer<Candidate> onCandidate) {
    this.clockMicros = clockMicros;
    this.onCandidate = onCandidate;
  }

  @Override
  public synchronized HeartbeatReply sendHeartbeat(CollectorHeartbeat heartbeat) {
    String id = heartbeat.member().id();
    long now = clockMicros.getAsLong();
    members.put(id, heartbeat.member());
    heartbeatMicros.put(id, now);
    members.keySet().removeIf(memberId -> heartbeatMicros.get(memberId) < now - EXPIRY_MICROS);
    if (!List.copyOf(members.values()).equals(map.collectors())) {
      map = map.rebalancePartitions(List.copyOf(members.values()), drainingIds);
    }
    updateRoster(heartbeat);
    if (heartbeat.status() != null) {
      statuses.put(id, heartbeat.status());
      heartbeat
          .status()
          .emitters()
          .forEach(next -> progress.merge(next.emitterId(), next, EmitterProgress::mergeWith));
    }
    if (heartbeat.mapEpoch() == map.epoch() && heartbeat.rosterVersion() == rosterVersion) {
      return new HeartbeatReply(null);
    }
    return new HeartbeatReply(
        new HeartbeatReply.Assignment(
            map,
            rosterVersion,
            roster.values().stream()
                .filter(entry -> map.isOwner(id, entry.registration().origin().emitterId()))
                .toList(),
            patterns.entrySet().stream()
                .map(entry -> new ServicePatterns(entry.getKey(), Set.copyOf(entry.getValue())))
                .toList()));
  }

  @Override
  public synchronized List<OfferDecision> offerWitnesses(List<WitnessOffer> offers) {
    occurrenceCount += offers.stream().mapToLong(WitnessOffer::occurrenceCount).sum();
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
    return map;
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
    if (draining ? drainingIds.add(memberId) : drainingIds.remove(memberId)) {
      statuses.remove(memberId);
      map = map.rebalancePartitions(map.collectors(), drainingIds);
    }
  }

  public synchronized Optional<CollectorStatus> findStatus(String memberId) {
    return Optional.ofNullable(statuses.get(memberId));
  }

  public synchronized Optional<EmitterProgress> findProgress(long emitterId) {
    return Optional.ofNullable(progress.get(emitterId));
  }

  public synchronized Optional<RosterEntry> findRosterEntry(long emitterId) {
    return Optional.ofNullable(roster.get(emitterId));
  }

  /** Returns when the emitter joined the roster, or {@link Long#MAX_VALUE}. */
  public synchronized long getRegisteredMicros(long emitterId) {
    return registeredMicros.getOrDefault(emitterId, Long.MAX_VALUE);
  }

  private void updateRoster(CollectorHeartbeat heartbeat) {
    heartbeat
        .registrations()
        .forEach(
            emitter ->
                registeredMicros.putIfAbsent(
                    emitter.origin().emitterId(), clockMicros.getAsLong()));
    heartbeat
        .registrations()
        .forEach(
            emitter ->
                roster.putIfAbsent(emitter.origin().emitterId(), new RosterEntry(emitter, null)));
    heartbeat
        .retirements()
        .forEach(
            retirement ->
                roster.computeIfPresent(
                    retirement.emitterId(),
                    (id, entry) ->
                        entry.retirement() == null
                            ? new RosterEntry(entry.registration(), retirement)
                            : entry));
    heartbeat
        .servicePatterns()
        .forEach(
            added ->
                patterns
                    .computeIfAbsent(added.service(), unused -> new HashSet<>())
                    .addAll(added.patternIds()));
    rosterVersion +=
        heartbeat.registrations().size()
            + heartbeat.retirements().size()
            + heartbeat.servicePatterns().size();
  }
}
