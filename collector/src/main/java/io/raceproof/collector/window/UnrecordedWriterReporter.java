package io.raceproof.collector.window;

import io.raceproof.analysis.shard.UnexplainedValueListener;
import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.lookup.LookupClient;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.batch.AccessRecord;
import io.raceproof.protocol.cluster.CoverageGap;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.status.ServiceCoverage;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns an unexplained value into a gap in coverage. A shard has only hashes, so the service and
 * the key come from the access's trace. Confined to the collector's thread.
 */
public final class UnrecordedWriterReporter {
  private static final long LOOKUP_MARGIN_MICROS = 2_000_000;
  private static final long AWAIT_MICROS = 10_000_000;

  /** One check of the shards' values, which another thread may run. It shares no mutable state. */
  public static final class Check implements UnexplainedValueListener {
    private final WindowView view;
    private final long deletedThroughMicros;
    private final List<AccessRecord> unexplainedAccesses = new ArrayList<>();
    private long awaitedMicros = Long.MAX_VALUE;

    private Check(WindowView view, long deletedThroughMicros) {
      this.view = view;
      this.deletedThroughMicros = deletedThroughMicros;
    }

    @Override
    public Completeness.State judgeRange(AccessRecord access, long startMicros, long endMicros) {
      // A rebuilt shard lacks the writes of deleted batches.
      if (startMicros <= deletedThroughMicros) {
        return Completeness.State.INCOMPLETE;
      }
      Completeness.State state =
          view.judgeWindows(
                  startMicros,
                  endMicros,
                  defect -> defect.affectsResource(access.patternId(), access.keyHash()))
              .state();
      if (state == Completeness.State.OPEN) {
        awaitedMicros = Math.min(awaitedMicros, startMicros);
      }
      return state;
    }

    @Override
    public void onUnexplainedValue(AccessRecord access) {
      unexplainedAccesses.add(access);
    }
  }

  private final Peers peers;
  private final WindowMonitor windows;
  private final LookupClient lookups;
  private final CoverageGaps gaps;
  private long awaitedMicros = Long.MAX_VALUE;
  private long awaitDeadlineMicros;

  /** The latest replay may have left out the accesses through this time. */
  private long skippedThroughMicros;

  public UnrecordedWriterReporter(
      Peers peers, WindowMonitor windows, LookupClient lookups, CoverageGaps gaps) {
    this.peers = peers;
    this.windows = windows;
    this.lookups = lookups;
    this.gaps = gaps;
  }

  /** A replay includes at least the accesses of the last {@code retentionMicros}. */
  public void startEpoch(long retentionMicros) {
    skippedThroughMicros = peers.getClock().getWallMicros() - retentionMicros;
  }

  /** Returns the time from which the windows' view is needed, or {@link Long#MAX_VALUE}. */
  public long getAwaitedMicros() {
    return peers.getClock().getMonotonicMicros() < awaitDeadlineMicros
        ? awaitedMicros
        : Long.MAX_VALUE;
  }

  public Check createCheck() {
    return new Check(
        windows.getView(),
        Math.max(
            skippedThroughMicros, peers.getMaximum(PeerMessage.Progress::deletedThroughMicros)));
  }

  /** Acts on what the finished {@code check} has found. */
  public void applyCheck(Check check) {
    if (check.awaitedMicros != Long.MAX_VALUE && check.awaitedMicros <= getAwaitedMicros()) {
      awaitedMicros = check.awaitedMicros;
      awaitDeadlineMicros = peers.getClock().getMonotonicMicros() + AWAIT_MICROS;
    }
    check.unexplainedAccesses.forEach(this::reportAccess);
  }

  private void reportAccess(AccessRecord access) {
    long startMicros = access.position().startMicros();
    lookups.startLookup(
        List.of(
            new LookupKey(
                LookupKey.Kind.TRACE,
                access.position().traceId(),
                startMicros - LOOKUP_MARGIN_MICROS,
                startMicros)),
        found ->
            found.events().stream()
                .filter(event -> event.getId().equals(access.getEventId()))
                .forEach(event -> addGap(event, access.keyHash())),
        () -> reportAccess(access));
  }

  private void addGap(Event event, long keyHash) {
    for (Access access : event.accesses()) {
      if (access.resource().hashKey() == keyHash) {
        gaps.addGap(
            new CoverageGap(
                event.site().service(),
                ServiceCoverage.Cause.UNRECORDED_WRITER,
                KeyPattern.inferPattern(access.resource().key())));
      }
    }
  }
}
