package io.raceproof.collector.peer;

import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tests an ejected collector: it exchanges as many bytes with the members as one of them stores,
 * and passes while their round trips are well below an outlier's and its CPU is not starved. A
 * member whose analysis stays behind takes the test of the CPU too. Confined to the collector's
 * thread.
 */
public final class Probation {
  private static final int MAX_PROBE_BYTES = 4 << 20;
  private static final int RATE_SMOOTHING_TICKS = 20;

  /** A step to the full load would block the heartbeats of a collector on a slow link. */
  private static final long RAMP_MICROS = 2_000_000;

  /** A pause of the process leaves a backlog and a low CPU share too, but not for this long. */
  private static final long MIN_BACKLOG_DURATION_MICROS = 3_000_000;

  private final Peers peers;
  private final CpuComparison cpu;
  private final Map<Long, PeerMessage.LoadProbeReply> replies = new HashMap<>();
  private long lastWrittenBytes;
  private long writtenBytesPerTick;
  private long lastFailureMicros;
  private long passedMicros;
  private long currentAtMicros;
  private boolean starved;

  public Probation(Peers peers, CpuComparison cpu) {
    this.peers = peers;
    this.cpu = cpu;
  }

  /**
   * Call it at every tick.
   *
   * @param behind whether the analysis of new accesses has a backlog
   * @param cpuShare that of the thread which analyzes them
   */
  public void checkAnalysis(boolean behind, double cpuShare) {
    long now = peers.getClock().getMonotonicMicros();
    if (!behind || !peers.isSelfMember()) {
      currentAtMicros = now;
      starved = false;
      return;
    }
    peers.getMap().collectors().stream()
        .filter(member -> !member.equals(peers.getSelf()))
        .forEach(member -> peers.sendMessage(member, new PeerMessage.LoadProbe(now, Bytes.EMPTY)));
    starved = now - currentAtMicros >= MIN_BACKLOG_DURATION_MICROS && cpu.isStarved(cpuShare);
  }

  /** Whether this member's analysis is behind, with far less of a CPU than its peers get. */
  public boolean isStarved() {
    return starved;
  }

  /** Call it at every tick, with the total that the log has written. */
  public void sendProbes(long writtenBytes) {
    writtenBytesPerTick +=
        (writtenBytes - lastWrittenBytes - writtenBytesPerTick) / RATE_SMOOTHING_TICKS;
    lastWrittenBytes = writtenBytes;
    long now = peers.getClock().getMonotonicMicros();
    List<Member> members = peers.isSelfMember() ? List.of() : peers.getMap().collectors();
    int overdueCount = 0;
    for (Member member : members) {
      PeerMessage.LoadProbeReply reply = replies.get(member.incarnation());
      long byteCount = 0;
      if (reply == null || now - reply.sentMicros() > reply.maxDelayMicros()) {
        overdueCount++;
      } else {
        byteCount =
            Math.min(MAX_PROBE_BYTES, reply.writtenBytesPerTick() / members.size())
                * Math.min(RAMP_MICROS, passedMicros)
                / RAMP_MICROS;
      }
      peers.sendMessage(
          member, new PeerMessage.LoadProbe(now, Bytes.wrap(new byte[(int) byteCount])));
    }
    // A few members or links may be slow themselves.
    if (members.isEmpty()
        || cpu.isStarved(cpu.measureOwnShare())
        || overdueCount > (members.size() + 5) / 8) {
      lastFailureMicros = now;
    }
    passedMicros = now - lastFailureMicros;
  }

  public void handleProbe(Member sender, PeerMessage.LoadProbe probe) {
    peers.sendMessage(
        sender,
        new PeerMessage.LoadProbeReply(
            probe.sentMicros(),
            peers.getMonitor().getThresholdMicros() / 2,
            writtenBytesPerTick,
            probe.payload(),
            (int) Math.ceil(1000 * cpu.measureReferenceShare())));
  }

  public void handleReply(Member sender, PeerMessage.LoadProbeReply reply) {
    cpu.recordShare(sender, reply.cpuSharePermille() / 1000.0);
    replies.merge(
        sender.incarnation(),
        reply,
        (known, added) -> added.sentMicros() > known.sentMicros() ? added : known);
  }

  public void startEpoch() {
    replies.keySet().removeIf(incarnation -> peers.isSelfMember() || !peers.isActive(incarnation));
  }

  /** Returns the time since the test last failed, or 0 for a member. */
  public long getPassedMillis() {
    return TimeUnit.MICROSECONDS.toMillis(passedMicros);
  }
}
