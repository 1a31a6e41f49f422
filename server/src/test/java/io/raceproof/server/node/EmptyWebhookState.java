package io.raceproof.server.node;

import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Stores nothing, like a controller whose state has format 2. */
class EmptyWebhookState implements WebhookState {
  @Override
  public List<WebhookPost> listDuePosts(List<WebhookRoute> routes) throws IOException {
    return List.of();
  }

  @Override
  public boolean replaceDelivery(
      String findingId, long urlHash, Delivery expected, Delivery replacement) throws IOException {
    return true;
  }

  @Override
  public void savePostDelay(long urlHash, Duration delay) {}

  @Override
  public void setPostFailure(String failure) {}

  @Override
  public Duration getPostDelay(long urlHash) {
    return Duration.ZERO;
  }
}
