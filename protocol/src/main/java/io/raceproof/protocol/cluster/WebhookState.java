package io.raceproof.protocol.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of the webhook's state that outlives a leader. Calls block and may be retried. */
public interface WebhookState {
  /** Returns the reports and withdrawals that the receivers lack, severe ones first. */
  List<WebhookPost> listDuePosts(List<WebhookRoute> routes) throws IOException;

  /**
   * Replaces a receiver's delivery if that is {@code expected}, and returns whether it now is
   * {@code replacement}. A sender stores each delivery before its request, so that no post has two
   * ids and no receiver misses a withdrawal.
   */
  boolean replaceDelivery(
      String findingId, long urlHash, @Nullable Delivery expected, @Nullable Delivery replacement)
      throws IOException;

  /** Stores the {@code Retry-After} of the receiver whose URL has {@code urlHash}. */
  void savePostDelay(long urlHash, Duration delay) throws IOException;

  /** Raises an alert that names {@code failure}, or ends it if that is empty. Not replicated. */
  void setPostFailure(String failure) throws IOException;

  /** Returns the remainder of the receiver's stored delay, or zero. */
  Duration getPostDelay(long urlHash) throws IOException;
}
