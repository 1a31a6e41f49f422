package io.raceproof.collector.window;

import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.collector.platform.Throttle;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every collector for the coverage of its emitters. A worker decodes and merges the replies.
 * The view is empty until all collectors of the current epoch have replied. Confined to the
 * collector's thread.
 */
public final class WindowMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WindowMonitor.class);
  private static final int WAITING_POLL_TICKS = 2;
  private static final int IDLE_POLL_TICKS = 10;

  /**
   * Decoding this much takes the worker about a tenth of a tick. Larger views are polled less
   * often.
   */
  private static final int BYTES_PER_TICK = 512 << 10;

  private static final int MAX_POLL_TICKS = 50;

  /** The replies of one epoch, by incarnation. */
  private static final class Replies {
    final Map<Long, PeerMessage.CoverageReply> undecoded = new HashMap<>();
    final Map<Long, Integer> byteCounts = new HashMap<>();

    /** Confined to the worker. */
    final Map<Long, WindowView> views = new HashMap<>();

    WindowView mergedView = WindowView.NONE;
    boolean decoding;
  }

  private final Peers peers;
  private final Worker worker;
  private final Throttle decoder;
  private Replies replies = new Replies();
  private int idleTickCount;
  private int frequentTickCount;

  public WindowMonitor(Peers peers, Worker worker) {
    this.peers = peers;
    this.worker = worker;
    decoder = new Throttle(peers.getClock(), () -> decodeReplies(replies));
  }

  public void startEpoch() {
    replies.undecoded.clear();
    replies = new Replies();
    // The first replies may precede the receipts, so poll often for a while.
    frequentTickCount = 2 * IDLE_POLL_TICKS;
  }

  /**
   * Requests the coverage of the window that contains {@code fromMicros} and all later ones. Call
   * it at every tick; it polls more often while a witness is {@code waiting}.
   */
  public void pollCoverageIfDue(long fromMicros, boolean waiting) {
    frequentTickCount = Math.max(0, frequentTickCount - 1);
    long byteCount = replies.byteCounts.values().stream().mapToLong(Integer::longValue).sum();
    if (++idleTickCount
        < Math.max(
            waiting || frequentTickCount > 0 ? WAITING_POLL_TICKS : IDLE_POLL_TICKS,
            Math.min(MAX_POLL_TICKS, byteCount / BYTES_PER_TICK))) {
      return;
    }
    idleTickCount = 0;
    peers.broadcastMessage(
        new PeerMessage.CoverageRequest(peers.getEpoch(), Windows.getStart(fromMicros)));
  }

  public void handleReply(Member sender, PeerMessage.CoverageReply reply) {
    replies.undecoded.put(sender.incarnation(), reply);
    replies.byteCounts.put(sender.incarnation(), reply.encodedView().length());
    decoder.requestRun();
  }

  public WindowView getView() {
    return replies.mergedView;
  }

  private void decodeReplies(Replies target) {
    if (target.decoding || target.undecoded.isEmpty()) {
      return;
    }
    target.decoding = true;
    Map<Long, PeerMessage.CoverageReply> added = Map.copyOf(target.undecoded);
    target.undecoded.clear();
    List<Member> members = peers.getMap().collectors();
    worker.submitTask(
        () -> {
          added.forEach((incarnation, reply) -> target.views.put(incarnation, reply.decodeView()));
          return mergeViews(members, target.views);
        },
        view -> {
          target.decoding = false;
          target.mergedView = view;
          decoder.requestRun();
        },
        failure -> {
          target.decoding = false;
          LOGGER.warn("Decoding the coverage of {} failed", added.keySet(), failure);
        });
  }

  private static WindowView mergeViews(List<Member> members, Map<Long, WindowView> views) {
    List<Coverage> coverages = new ArrayList<>();
    long expiredBeforeMicros = Long.MAX_VALUE;
    for (Member member : members) {
      WindowView view = views.get(member.incarnation());
      if (view == null) {
        return WindowView.NONE;
      }
      coverages.add(view.coverage());
      expiredBeforeMicros = Math.min(expiredBeforeMicros, view.expiredBeforeMicros());
    }
    return coverages.isEmpty()
        ? WindowView.NONE
        : new WindowView(Coverage.mergeAll(coverages), expiredBeforeMicros);
  }
}
