package io.raceproof.controller.leader;

import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.DeliveryTable;
import io.raceproof.controller.state.Report;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.config.Configuration;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replicates the webhook's state, with times in the collectors' clock. Format 2 stores none. */
final class WebhookService implements WebhookState {
  private final StateAccess access;
  private final CoverageTracker coverage;
  private final Supplier<Configuration> configuration;
  private volatile String postFailure = "";

  /** The deliveries until the state has format 5. Guarded by this object. */
  private DeliveryTable localDeliveries = new DeliveryTable();

  WebhookService(
      StateAccess access, CoverageTracker coverage, Supplier<Configuration> configuration) {
    this.access = access;
    this.coverage = coverage;
    this.configuration = configuration;
  }

  @Override
  public synchronized List<WebhookPost> listDuePosts(List<WebhookRoute> routes) throws IOException {
    boolean replicated = replicateDeliveries();
    List<WebhookPost> posts = new ArrayList<>();
    List<StateCommand> commands = new ArrayList<>();
    access.runLocked(
        state -> {
          FindingPolicy policy = FindingPolicy.of(state, configuration.get(), access.getTime());
          for (Report first : state.getReports().listReports()) {
            // A post is sent once, so it waits for the values.
            if (first.getId().equals(first.getGroupId()) && !first.isMinimizing(state.getJobs())) {
              Announcements announcements =
                  new Announcements(
                      ReportGroup.of(state, first, policy),
                      getTable(state, replicated).getDeliveries(first.getId()),
                      routes);
              posts.addAll(announcements.listPosts());
              commands.addAll(announcements.listCommands());
            }
          }
          commands.removeIf(
              command ->
                  command instanceof StateCommand.MarkAnnounced mark
                      && mark.cleared()
                      && !state.hasFormat(3));
        });
    for (StateCommand command : commands) {
      applyCommand(command, replicated);
    }
    posts.sort(Comparator.comparing(WebhookPost::finding, FindingService.LIST_ORDER));
    return posts;
  }

  @Override
  public synchronized boolean replaceDelivery(
      String findingId, long urlHash, @Nullable Delivery expected, @Nullable Delivery replacement)
      throws IOException {
    boolean replicated = replicateDeliveries();
    if (!Objects.equals(expected, replacement)) {
      applyCommand(
          new StateCommand.ReplaceDelivery(findingId, urlHash, expected, replacement), replicated);
    }
    return access.callLocked(
        state ->
            Objects.equals(
                getTable(state, replicated).getDeliveries(findingId).get(urlHash), replacement));
  }

  /** Returns false before format 5. Throws if another leader has been elected. */
  private boolean replicateDeliveries() throws IOException {
    if (!access.readLinearizable(state -> state.hasFormat(5))) {
      return false;
    }
    for (StateCommand command : localDeliveries.listInsertions()) {
      access.commitCommand(command);
    }
    localDeliveries = new DeliveryTable();
    return true;
  }

  private DeliveryTable getTable(ControllerState state, boolean replicated) {
    return replicated ? state.getReports().getDeliveries() : localDeliveries;
  }

  private void applyCommand(StateCommand command, boolean replicated) throws IOException {
    if (!replicated && command instanceof StateCommand.ReplaceDelivery replace) {
      localDeliveries.replaceDelivery(replace);
    } else {
      access.commitCommand(command);
    }
  }

  @Override
  public void savePostDelay(long urlHash, Duration delay) throws IOException {
    if (access.callLocked(state -> state.hasFormat(3))) {
      Instant now = access.callLocked(state -> coverage.getClusterTime());
      access.commitCommand(new StateCommand.DelayPosts(urlHash, now, delay));
    }
  }

  @Override
  public void setPostFailure(String failure) {
    postFailure = failure;
  }

  List<String> listAlerts() {
    String failure = postFailure;
    return failure.isEmpty()
        ? List.of()
        : List.of(
            "The webhook does not accept posts (%s), so reports may reach nobody; check `webhook.url`. The posts are kept and repeated."
                .formatted(failure));
  }

  @Override
  public Duration getPostDelay(long urlHash) throws IOException {
    return access.readLinearizable(
        state -> {
          Optional<StateCommand.DelayPosts> stored =
              state.getReports().findPostDelay().filter(delay -> delay.urlHash() == urlHash);
          if (stored.isEmpty()) {
            return Duration.ZERO;
          }
          // The absolute value ends a delay that a wrong clock has dated in the future.
          Duration elapsed =
              Duration.between(stored.get().at(), coverage.requireClusterTime(state));
          Duration delay = stored.get().delay();
          return elapsed.abs().compareTo(delay) < 0 ? delay.minus(elapsed) : Duration.ZERO;
        });
  }
}
