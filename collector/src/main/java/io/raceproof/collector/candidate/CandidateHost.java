package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.Lookups;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Platform;
import io.raceproof.collector.platform.WorkerScheduler;
import io.raceproof.protocol.cluster.CoverageGap;
import io.raceproof.protocol.cluster.OccurrenceTally;
import io.raceproof.protocol.cluster.OfferBacklog;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link CandidatePipeline} on a thread of its own, so that no number of witnesses,
 * defects or assemblies delays an acknowledgement. One advance runs at a time, and a witness pins
 * the log from its arrival here. Confined to the collector's thread.
 */
public final class CandidateHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(CandidateHost.class);

  /** What has arrived since the previous advance began. */
  private static final class Input {
    final List<Witness> witnesses = new ArrayList<>();
    final Map<OccurrenceTally.Key, OccurrenceTally> tallies = new LinkedHashMap<>();
    long earliestMicros = Long.MAX_VALUE;
    boolean replayed;
    @Nullable Consumer<CandidatePipeline> eviction;
  }

  private record Output(
      long awaitedMicros, long pinnedMicros, long anomalyPinnedMicros, OfferBacklog backlog) {}

  private final Peers peers;
  private final WorkerScheduler thread;
  private Input input = new Input();
  private @Nullable Input runningInput;
  private Output output =
      new Output(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, OfferBacklog.EMPTY);

  // Confined to the candidates' thread.
  private final FencedLookups lookups;
  private final CandidatePipeline pipeline;
  private WindowView pipelineView = WindowView.NONE;

  /** {@code hasLateAccess} must be thread-safe. */
  public CandidateHost(
      Platform platform,
      CollectorSettings settings,
      Peers peers,
      Lookups lookupClient,
      Predicate<Witness> hasLateAccess,
      Consumer<CoverageGap> onGap) {
    this.peers = peers;
    thread = new WorkerScheduler(platform, "candidates");
    lookups = new FencedLookups(lookupClient, peers::getEpoch, platform.scheduler(), thread);
    pipeline =
        new CandidatePipeline(
            thread.createPlatform(),
            settings,
            lookups,
            () -> pipelineView,
            hasLateAccess,
            gap -> platform.scheduler().scheduleTask(0, () -> onGap.accept(gap)));
  }

  public void startEpoch() {
    long epoch = peers.getEpoch();
    thread.scheduleTask(
        0,
        () -> {
          lookups.setEpoch(epoch);
          pipelineView = WindowView.NONE;
        });
  }

  public ConsumerDirectory getConsumers() {
    return pipeline.getConsumers();
  }

  public void addWitness(Witness witness) {
    input.witnesses.add(witness);
    input.earliestMicros = Math.min(input.earliestMicros, witness.startMicros());
  }

  public void addTally(OccurrenceTally.Key key, OccurrenceTally tally) {
    input.tallies.merge(key, tally, OccurrenceTally::mergeWith);
  }

  /** Has the next advance run {@link CandidatePipeline#evictBefore}. */
  public void evictBefore(long micros, boolean logHalfFull) {
    input.eviction = target -> target.evictBefore(micros, logHalfFull);
  }

  /** Passes on {@code view} and the new witnesses, unless the last advance still runs. */
  public void advanceWitnesses(WindowView view) {
    input.replayed |= peers.isReplaying();
    if (runningInput != null) {
      return;
    }
    Input handed = input;
    runningInput = handed;
    input = new Input();
    long deletedThroughMicros = peers.getMaximum(PeerMessage.Progress::deletedThroughMicros);
    thread.submitTask(
        () -> advancePipeline(handed, view, deletedThroughMicros),
        result -> {
          runningInput = null;
          output = result;
        },
        failure -> {
          runningInput = null;
          input.earliestMicros = Math.min(input.earliestMicros, handed.earliestMicros);
          LOGGER.error("Judging the waiting witnesses failed", failure);
        });
  }

  /** Returns the earliest time whose windows are awaited, or {@link Long#MAX_VALUE}. */
  public long getEarliestAwaitedMicros() {
    return Math.min(output.awaitedMicros, getEarliestInputMicros());
  }

  /** Returns the earliest time whose batches the log must retain, or {@link Long#MAX_VALUE}. */
  public long getEarliestPinnedMicros() {
    return Math.min(output.pinnedMicros, getEarliestInputMicros());
  }

  /** See {@link CandidatePipeline#getAnomalyPinnedMicros}. Any new witness may be an anomaly. */
  public long getAnomalyPinnedMicros() {
    return Math.min(output.anomalyPinnedMicros, getEarliestInputMicros());
  }

  public OfferBacklog getOfferBacklog() {
    return output.backlog;
  }

  private long getEarliestInputMicros() {
    return Math.min(
        input.earliestMicros, runningInput == null ? Long.MAX_VALUE : runningInput.earliestMicros);
  }

  /** Runs on the candidates' thread. */
  private Output advancePipeline(Input handed, WindowView view, long deletedThroughMicros) {
    pipelineView = view;
    handed.tallies.forEach(pipeline::addTally);
    handed.witnesses.forEach(pipeline::addWitness);
    if (handed.eviction != null) {
      handed.eviction.accept(pipeline);
    }
    if (handed.replayed) {
      pipeline.rescheduleRetries();
    }
    pipeline.advanceWitnesses(deletedThroughMicros);
    return new Output(
        pipeline.getEarliestAwaitedMicros(),
        pipeline.getEarliestPinnedMicros(),
        pipeline.getAnomalyPinnedMicros(),
        pipeline.getOfferBacklog());
  }
}
