package io.raceproof.collector.peer;

import io.raceproof.analysis.window.BatchReceipt;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.cluster.ClusterMap;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.wire.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between collectors. Handling any of them twice is harmless. */
public sealed interface PeerMessage {
  /** Version 1 reads parsed accesses, and version 2 {@link ExamplesStored}. */
  int PROTOCOL_VERSION = 2;

  /** A message that only a collector with the same map epoch accepts. */
  sealed interface Fenced extends PeerMessage {
    long epoch();
  }

  /** Asks the receiver to store the second copy of {@code batch}. */
  record CopyRequest(long copyId, long receivedMicros, Bytes batch) implements PeerMessage {}

  /** Answers copy requests, after their fsync if {@code stored}. */
  record CopyReply(List<Long> copyIds, boolean stored) implements PeerMessage {}

  /** Asks whoever holds another copy of these batches to take them over. */
  record CopiesLost(List<BatchId> batchIds) implements PeerMessage {}

  /**
   * A message that a third collector forwards. If {@code targetSilent}, the source receives nothing
   * directly from the target, which should relay its messages too.
   */
  record Relayed(
      long sourceIncarnation, long targetIncarnation, boolean targetSilent, PeerMessage message)
      implements PeerMessage {}

  /** Asks any process at a former member's address to store copies, because no member can. */
  record StandbyRequest() implements PeerMessage {}

  record StandbyOffer() implements PeerMessage {}

  /** Test traffic of an ejected collector. {@code sentMicros} is on its monotonic clock. */
  record LoadProbe(long sentMicros, Bytes payload) implements PeerMessage {}

  /**
   * Echoes a {@link LoadProbe}, with the round trip and the traffic that a member must sustain.
   *
   * @param cpuSharePermille how much of a CPU a busy thread of the sender gets; 0 if it is unknown,
   *     as from an earlier release
   */
  record LoadProbeReply(
      long sentMicros,
      long maxDelayMicros,
      long writtenBytesPerTick,
      Bytes payload,
      int cpuSharePermille)
      implements PeerMessage {}

  /** Announces that the sender has stored an example of the sites with these ids. */
  record ExamplesStored(List<Long> ids) implements PeerMessage {}

  /** Passes on a map, so that collectors converge on one epoch without the controller. */
  record MapUpdate(ClusterMap map) implements PeerMessage {}

  /**
   * The receiver's share of one shuffle round.
   *
   * @param chunks for each batch, its accesses in the receiver's partitions
   * @param receipts for the receiver's emitters, the batches that earlier rounds delivered
   *     completely
   */
  record ShuffleRequest(long epoch, long roundId, Bytes chunks, List<BatchReceipt> receipts)
      implements Fenced {}

  record ShuffleReply(long epoch, long roundId) implements Fenced {}

  /**
   * A collector's watermarks, sent to all collectors at each tick.
   *
   * @param processedMicros the sender has delivered the accesses and the receipt of each batch that
   *     it owns and that was received before this time, except those that await the replay
   * @param replayedMicros the receive time that the replay of old batches in this epoch has
   *     reached, or {@link Long#MAX_VALUE} once it has ended
   * @param sealedMicros the aggregated seal of the sender's emitters, without the silent ones
   * @param neededMicros the earliest time that the sender's shards or candidates have not passed
   * @param deletedThroughMicros the receive time of the newest batch that the sender has deleted
   * @param formerWatermarkMicros an upper bound on all watermarks of earlier epochs
   * @param echoMicros the newest {@link ClockReading#sentMicros} that came from the receiver
   * @param repairing whether the sender owns a batch that has lost its second copy
   * @param protocolVersion the sender's {@link #PROTOCOL_VERSION}, or 0 if it predates those
   * @param analyzedMicros the time through which the sender's shards have passed on this epoch's
   *     witnesses, or 0 if it is unknown
   * @param announcingEmitters whether an emitter of the sender's log may still be unknown to its
   *     owner in this epoch
   * @param anomalyPinnedMicros the earliest time that the sender retains for an unsampled anomaly
   *     whose candidate the controller lacks, or {@link Long#MAX_VALUE}
   */
  record Progress(
      long epoch,
      long processedMicros,
      long replayedMicros,
      long sealedMicros,
      long neededMicros,
      long deletedThroughMicros,
      long formerWatermarkMicros,
      long echoMicros,
      boolean repairing,
      Load load,
      ClockReading clock,
      int protocolVersion,
      Absences absences,
      long analyzedMicros,
      boolean announcingEmitters,
      long anomalyPinnedMicros)
      implements Fenced {}

  /**
   * What the sender knows of the collectors that have left the map.
   *
   * @param knownFromMicros it has seen every departure after this time
   * @param heldThroughMicros by those departures, an absent collector may have the only intact copy
   *     of a batch from before this time
   */
  record Absences(long knownFromMicros, long heldThroughMicros) {
    /** From an earlier release. */
    public static final Absences UNKNOWN = new Absences(Long.MAX_VALUE, 0);
  }

  /**
   * The load on one collector.
   *
   * @param overloaded whether a timely batch has just waited for a credit or was refused
   * @param traffic null from an earlier release
   */
  record Load(
      int connectionCount,
      long writeDelayMicros,
      boolean overloaded,
      @Nullable Traffic traffic,
      SamplingSchedule schedule) {}

  /**
   * The traffic of one collector's emitters, without the bytes that an empty batch has too.
   *
   * @param congested whether batches wait for lack of capacity
   * @param backlogBytes the timely batches that are not yet stored
   * @param blockingBytes the late batches that leave their emitters no room to record a slice
   * @param offeredBytesPerSecond what the emitters would send without sampling
   * @param analyzedMicros the time that the analysis has reached if it lacks capacity, or else 0
   */
  record Traffic(
      boolean congested,
      long backlogBytes,
      long blockingBytes,
      long offeredBytesPerSecond,
      long storedBytesPerSecond,
      long analyzedMicros) {
    public static final Traffic NONE = new Traffic(false, 0, 0, 0, 0, 0);

    Traffic withAnalyzedMicros(long micros) {
      return new Traffic(
          congested,
          backlogBytes,
          blockingBytes,
          offeredBytesPerSecond,
          storedBytesPerSecond,
          micros);
    }
  }

  /** The fleet's sampling. The highest {@code version} applies. */
  record SamplingSchedule(long version, Frame.Sampling sampling) {
    public static final SamplingSchedule NONE = new SamplingSchedule(0, Frame.Sampling.NONE);
  }

  /**
   * The sender's {@link ClusterClock}.
   *
   * @param offsetMicros its cluster time minus its monotonic time
   * @param systemOffsetMicros its system time minus its monotonic time
   * @param transitMicros the least recent receive time minus send time of the receiver's readings
   * @param sentMicros its monotonic time
   */
  record ClockReading(
      long offsetMicros, long systemOffsetMicros, long transitMicros, long sentMicros) {

    static final long UNKNOWN_TRANSIT = Long.MAX_VALUE;
  }

  record CoverageRequest(long epoch, long fromMicros) implements Fenced {}

  /**
   * The windows as far as the sender's emitters decide them. They stay encoded on the collectors'
   * threads, because thousands of late emitters make megabytes of defects.
   */
  record CoverageReply(long epoch, Bytes encodedView) implements Fenced {
    public static CoverageReply of(long epoch, WindowView view) {
      ByteWriter writer = new ByteWriter(256);
      WindowViewCodec.writeView(writer, view);
      return new CoverageReply(epoch, writer.toBytes());
    }

    public WindowView decodeView() {
      return WindowViewCodec.readView(new ByteReader(encodedView));
    }
  }

  /**
   * Asks for events from the batches that the receiver owns or, with {@code includeReplicas},
   * stores.
   *
   * @param maxReplyBytes the limit on the reply's events. A sender that omits it gets the maximum
   */
  record LookupRequest(
      long epoch, long requestId, List<LookupKey> keys, boolean includeReplicas, int maxReplyBytes)
      implements Fenced {
    public static final int MAX_REPLY_BYTES = 24 << 20;

    public LookupRequest {
      maxReplyBytes =
          maxReplyBytes <= 0 ? MAX_REPLY_BYTES : Math.min(maxReplyBytes, MAX_REPLY_BYTES);
    }
  }

  /**
   * The events that one collector found.
   *
   * @param interim whether the sender is slow to read, and only names its matching batches
   * @param unreadBatches matching batches that are corrupt or past the lookup's limits
   */
  record LookupReply(
      long epoch,
      long requestId,
      boolean interim,
      List<Event> events,
      List<BatchId> readBatches,
      List<BatchId> unreadBatches)
      implements Fenced {}
}
