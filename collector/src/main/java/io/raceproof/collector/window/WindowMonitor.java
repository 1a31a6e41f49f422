package io.raceproof.collector.window;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.Peers;
import io.raceproof.protocol.cluster.Member;
import java.util.HashMap;
import java.util.Map;

/**
 * Polls every collector for the coverage of its emitters. The view is empty until all collectors of
 * the current epoch have replied. Confined to the collector's thread.
 */
public final class WindowMonitor {
  private static final int WAITING_POLL_TICKS = 2;
  private static final int IDLE_POLL_TICKS = 10;

  private final Peers peers;
  private final Map<Long, PeerMessage.CoverageReply> replies = new HashMap<>();
  private int idleTickCount;
  private int frequentTickCount;

  public WindowMonitor(Peers peers) {
    this.peers = peers;
  }

  public void startEpoch() {
    replies.clear();
    // The first replies may precede the receipts, so poll often for a while.
    frequentTickCount = 2 * IDLE_POLL_TICKS;
  }

  /**
   * Requests the coverage of the window that contains {@code fromMicros} and all later ones. Call
   * it at every tick; it polls more often while a witness is {@code waiting}.
   */
  public void pollCoverageIfDue(long fromMicros, boolean waiting) {
    frequentTickCount = Math.max(0, frequentTickCount - 1);
    if (++idleTickCount
        < (waiting || frequentTickCount > 0 ? WAITING_POLL_TICKS : IDLE_POLL_TICKS)) {
      return;
    }
    idleTickCount = 0;
    peers.broadcastMessage(
        new PeerMessage.CoverageRequest(peers.getEpoch(), Windows.getStart(fromMicros)));
  }

  public void handleReply(Member sender, PeerMessage.CoverageReply reply) {
    replies.put(sender.incarnation(), reply);
  }

  public WindowView getView() {
    WindowView view = null;
    for (Member member : peers.getMap().collectors()) {
      PeerMessage.CoverageReply reply = replies.get(member.incarnation());
      if (reply == null) {
        return WindowView.NONE;
      }
      view =
          view == null
              ? reply.view()
              : new WindowView(
                  view.coverage().mergeWith(reply.view().coverage()),
                  Math.min(view.expiredBeforeMicros(), reply.view().expiredBeforeMicros()));
    }
    return view == null ? WindowView.NONE : view;
  }
}
