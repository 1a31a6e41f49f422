package io.raceproof.protocol.status;

import io.raceproof.protocol.batch.EmitterLedger;
import io.raceproof.protocol.cluster.EmitterProgress;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The ledger: {@code emitted = acknowledged + buffered + sampledOut + dropped}, and {@code
 * acknowledged = analyzed + pending}.
 */
public record EventCounts(
    long emitted,
    long buffered,
    long acknowledged,
    long pending,
    long analyzed,
    long refused,
    long sampledOut,
    long dropped) {
  public static final EventCounts ZERO = new EventCounts(0, 0, 0, 0, 0, 0, 0, 0);

  public static EventCounts of(EmitterProgress progress) {
    EmitterLedger ledger = progress.ledger();
    return new EventCounts(
        ledger.emitted(),
        ledger.buffered(),
        ledger.acknowledged(),
        ledger.acknowledged() - progress.analyzedEvents(),
        progress.analyzedEvents(),
        ledger.refused(),
        ledger.sampledOut(),
        ledger.dropped());
  }

  /** Returns the counts of emitters that have ended, and so have lost their buffers. */
  public EventCounts dropBuffered() {
    return new EventCounts(
        emitted, 0, acknowledged, pending, analyzed, refused, sampledOut, dropped + buffered);
  }

  public EventCounts plus(EventCounts other) {
    return new EventCounts(
        emitted + other.emitted,
        buffered + other.buffered,
        acknowledged + other.acknowledged,
        pending + other.pending,
        analyzed + other.analyzed,
        refused + other.refused,
        sampledOut + other.sampledOut,
        dropped + other.dropped);
  }

  public EventCounts minus(EventCounts other) {
    return plus(
        new EventCounts(
            -other.emitted,
            -other.buffered,
            -other.acknowledged,
            -other.pending,
            -other.analyzed,
            -other.refused,
            -other.sampledOut,
            -other.dropped));
  }

  /** Returns the counts by their JSON names, in ledger order. */
  public Map<String, Long> toMap() {
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("emitted", emitted);
    counts.put("buffered", buffered);
    counts.put("acknowledged", acknowledged);
    counts.put("pending", pending);
    counts.put("analyzed", analyzed);
    counts.put("refused", refused);
    counts.put("sampled_out", sampledOut);
    counts.put("dropped", dropped);
    return counts;
  }
}
