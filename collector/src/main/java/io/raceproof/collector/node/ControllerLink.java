package io.raceproof.collector.node;

import io.raceproof.collector.candidate.ConsumerDirectory;
import io.raceproof.collector.candidate.ExtendedPins;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.Worker;
import io.raceproof.collector.window.EmitterOwner;
import io.raceproof.collector.window.EmitterProber;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.cluster.CollectorHealth;
import io.raceproof.protocol.cluster.CollectorHeartbeat;
import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.EmitterRegistration;
import io.raceproof.protocol.cluster.HeartbeatReply;
import io.raceproof.protocol.cluster.LeaderBusyException;
import io.raceproof.protocol.cluster.Retirement;
import io.raceproof.protocol.cluster.RosterEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends heartbeats, and repeats what they carry until the controller has stored it. Ingestion never
 * waits for it. Confined to the collector's thread.
 */
final class ControllerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerLink.class);
  private static final long INTERVAL_MICROS = 450_000;
  private static final long STATUS_INTERVAL_MICROS = 900_000;

  /**
   * A slow leader gets fewer heartbeats, but still two in the 3 s after which it expires a
   * collector.
   */
  private static final long MAX_INTERVAL_MICROS = 1_400_000;

  private static final int INTERVAL_PER_ROUND_TRIP = 3;

  /** After a heartbeat has had no reply for this long, the controllers may be down. */
  private static final long LATE_REPLY_MICROS = 2_000_000;

  /** Exceeds the map changes that the leader can have made since the last known one. */
  private static final long REBUILD_EPOCH_INCREMENT = 16;

  private final Platform platform;
  private final Peers peers;
  private final EmitterOwner owner;
  private final ConsumerDirectory consumers;
  private final Consumer<ClusterMap> onMap;
  private final Supplier<CollectorStatus> statuses;
  private final Supplier<CollectorHealth> healthSource;
  private final Worker worker;
  private final EmitterProber prober;
  private final RosterUpdateFile updateFile;
  private Supplier<Collection<EmitterRegistration>> connectedEmitters = List::of;
  private final Map<Long, EmitterRegistration> registrations = new LinkedHashMap<>();
  private final ExtendedPins extendedPins;
  private long reportedMicros;
  private long assignmentEpoch;
  private long requestedEpoch;
  private long rosterVersion = -1;
  private long leaderId;
  private long lastHeartbeatMicros;
  private long nextHeartbeatMicros;
  private long nextStatusMicros;
  private Set<Long> reportedSlowPeers = Set.of();
  private boolean sending;
  private boolean reachable = true;

  /** Whether the connected emitters were added to {@code registrations} since the last reply. */
  private boolean repeatsRegistrations;

  ControllerLink(
      Platform platform,
      Peers peers,
      EmitterOwner owner,
      ConsumerDirectory consumers,
      Consumer<ClusterMap> onMap,
      Supplier<CollectorStatus> statuses,
      Supplier<CollectorHealth> healthSource)
      throws IOException {
    this.platform = platform;
    extendedPins = new ExtendedPins(platform.scheduler());
    this.peers = peers;
    this.owner = owner;
    this.consumers = consumers;
    this.onMap = onMap;
    this.statuses = statuses;
    this.healthSource = healthSource;
    this.prober = new EmitterProber(platform.scheduler(), platform.probe());
    this.worker = platform.createWorker("heartbeat");
    this.updateFile = new RosterUpdateFile(platform);
    RosterUpdateFile.Updates unreported = updateFile.readUpdates();
    unreported.registrations().forEach(this::addRegistration);
    prober.restoreResults(unreported.answeredTargets(), unreported.retirements());
  }

  void setConnectedEmitters(Supplier<Collection<EmitterRegistration>> source) {
    connectedEmitters = source;
  }

  void registerEmitter(EmitterRegistration registration) {
    addRegistration(registration);
    prober.addTarget(registration.getProbeTarget(), /* answerRecorded= */ false);
  }

  private void addRegistration(EmitterRegistration registration) {
    registrations.merge(
        registration.origin().emitterId(),
        registration,
        (known, added) -> known.withAliveMicros(added.aliveMicros()));
  }

  /** Reports an epoch that the leader has not reached, whose next map then rebuilds all shards. */
  void requestRebuild() {
    requestedEpoch = peers.getEpoch() + REBUILD_EPOCH_INCREMENT;
    LOGGER.info(
        "A collector has returned with missing batches; requesting a rebuild of all shards");
  }

  /**
   * Returns when the last status that the controller received was sent, or 0. It lags after an
   * outage.
   */
  long getReportedMicros() {
    return Math.min(reportedMicros, extendedPins.getEarliestMicros());
  }

  void sendHeartbeatIfDue() {
    long now = platform.scheduler().getMonotonicMicros();
    List<Retirement> retirements = new ArrayList<>(prober.listRetirements());
    if (!reachable || (sending && now - lastHeartbeatMicros > LATE_REPLY_MICROS)) {
      saveUpdates();
    }
    CollectorHealth health = healthSource.get();
    boolean urgent =
        reachable
            && !(reportedSlowPeers.containsAll(health.slowPeerDelayMillis().keySet())
                && registrations.isEmpty()
                && retirements.isEmpty());
    if (sending || (now < nextHeartbeatMicros && !urgent)) {
      return;
    }
    sending = true;
    reportedSlowPeers = health.slowPeerDelayMillis().keySet();
    lastHeartbeatMicros = now;
    nextHeartbeatMicros = now + INTERVAL_MICROS;
    CollectorStatus status = null;
    if (now >= nextStatusMicros) {
      nextStatusMicros = now + STATUS_INTERVAL_MICROS;
      status = statuses.get();
    }
    for (RosterEntry entry : owner.getSeals().listChangedEntries()) {
      if (entry.retirement() == null) {
        registerEmitter(entry.registration());
      } else {
        retirements.add(entry.retirement());
      }
    }
    CollectorHeartbeat heartbeat =
        new CollectorHeartbeat(
            peers.getSelf(),
            Math.max(assignmentEpoch, requestedEpoch),
            rosterVersion,
            List.copyOf(registrations.values()),
            retirements,
            prober.listAnsweredTargets(),
            owner.getSeals().listNewPatterns(),
            health,
            status,
            leaderId);
    long sentMicros = platform.scheduler().getWallMicros();
    worker.submitTask(
        () -> platform.registry().sendHeartbeat(heartbeat),
        reply -> handleReply(heartbeat, reply, sentMicros),
        this::handleFailure);
  }

  private void handleReply(CollectorHeartbeat heartbeat, HeartbeatReply reply, long sentMicros) {
    sending = false;
    reachable = true;
    lengthenIntervals(heartbeat);
    heartbeat
        .registrations()
        .forEach(sent -> registrations.remove(sent.origin().emitterId(), sent));
    if (heartbeat.status() != null) {
      if (reportedMicros != 0 && extendedPins.needsExtension(reportedMicros)) {
        extendedPins.extendPin(reportedMicros);
      }
      reportedMicros = sentMicros;
    }
    HeartbeatReply.Assignment assignment = reply.assignment();
    boolean newLeader = leaderId != 0 && reply.leaderId() != leaderId;
    leaderId = reply.leaderId();
    if (newLeader && !repeatsRegistrations) {
      addConnectedEmitters();
    }
    repeatsRegistrations = false;
    if (newLeader && assignment == null) {
      // A leader of an earlier release has compared only the roster's version.
      rosterVersion = -1;
      return;
    }
    if (assignment != null) {
      assignmentEpoch = assignment.map().epoch();
      rosterVersion = assignment.rosterVersion();
      onMap.accept(assignment.map());
      if (!assignment.map().equals(peers.getMap())) {
        // Either a peer has passed on a newer map, or restored controllers are reusing epochs. They
        // answer an epoch that they have not reached with a still later one.
        assignmentEpoch = Math.max(peers.getEpoch(), assignment.map().epoch() + 1);
        rosterVersion = -1;
        prober.confirmHeartbeat(heartbeat);
        return;
      }
      prober.setAssignedProbes(assignment.probes());
      consumers.setConsumers(assignment.consumers());
    }
    prober.confirmHeartbeat(heartbeat);
    updateFile.writeUpdates(RosterUpdateFile.Updates.NONE);
    // A peer may have passed on a newer map, to which this roster does not apply.
    if (assignmentEpoch == peers.getEpoch()) {
      if (assignment != null) {
        owner.getSeals().setRoster(assignment.roster(), assignment.servicePatterns());
        // An old log may reach back to emitters that the roster has forgotten. The second bound
        // matters only after the cluster time has gone back.
        owner
            .getSeals()
            .evictBefore(
                Math.min(
                    assignment.purgedThroughMicros(),
                    sentMicros - TimeUnit.MICROSECONDS.convert(RosterEntry.RETENTION)));
      }
      owner.getSeals().confirmRoster(sentMicros);
    }
  }

  private void lengthenIntervals(CollectorHeartbeat answered) {
    long roundTripMicros = platform.scheduler().getMonotonicMicros() - lastHeartbeatMicros;
    long addedMicros =
        Math.min(MAX_INTERVAL_MICROS, INTERVAL_PER_ROUND_TRIP * roundTripMicros) - INTERVAL_MICROS;
    if (addedMicros > 0) {
      nextHeartbeatMicros += addedMicros;
      nextStatusMicros += answered.status() == null ? 0 : addedMicros;
    }
  }

  /**
   * The controllers may return from a backup, whose roster lacks these emitters and whose version
   * may equal the known one.
   */
  private void addConnectedEmitters() {
    connectedEmitters.get().forEach(this::addRegistration);
    repeatsRegistrations = true;
  }

  private void saveUpdates() {
    updateFile.writeUpdates(
        new RosterUpdateFile.Updates(
            List.copyOf(registrations.values()),
            prober.listAnsweredTargets(),
            prober.listRetirements()));
  }

  private void handleFailure(Exception failure) {
    sending = false;
    // After a timeout, the next reply tells whether the leader has changed.
    if (!repeatsRegistrations && (leaderId == 0 || !(failure instanceof LeaderBusyException))) {
      addConnectedEmitters();
      rosterVersion = -1;
    }
    if (reachable && assignmentEpoch > 0) {
      LOGGER.warn(
          "The heartbeat failed; continuing on map epoch {}: {}",
          peers.getEpoch(),
          failure.toString());
    }
    reachable = false;
  }
}
