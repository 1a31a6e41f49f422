package io.raceproof.server.api;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.server.rpc.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.NoSuchElementException;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives each command its {@link RevisionSource revision}: the client's, or else that of the
 * request's arrival. There is none during an upgrade from state format 4. Thread-safe.
 */
final class CommandRevisions {
  /** No client gives up a request and issues two others within this time. */
  private static final long MAX_TIMELY_DELAY_MILLIS = 500;

  private static final Duration MAX_BACKLOG_WAIT = Duration.ofSeconds(3);

  private final RevisionSource source;
  private final PauseDetector pauses;

  CommandRevisions(RevisionSource source, PauseDetector pauses) {
    this.source = source;
    this.pauses = pauses;
  }

  void addRoutes(RoutesConfig routes) {
    routes.get(
        "/api/v1/revision",
        context -> {
          OptionalLong revision = findCurrentRevision();
          ApiServer.sendJson(
              context,
              new ApiRequests.Revision(revision.isPresent() ? revision.getAsLong() : null));
        },
        Permission.READ);
  }

  /** Read it before the state on which a later command will rest. */
  OptionalLong findCurrentRevision() throws IOException {
    return readRevision(/* arrivalNanos= */ OptionalLong.empty());
  }

  /** Call this before any other request to the leader. */
  OptionalLong findRevision(Context context) throws IOException {
    return findRevision(context.queryParam("revision"));
  }

  OptionalLong findRevision(@Nullable String text) throws IOException {
    if (text == null) {
      long arrivalNanos = pauses.getEarliestArrivalNanos();
      // The client's next command must not be dated to the pause too, and so before this one.
      Polling.waitUntil(MAX_BACKLOG_WAIT, () -> !pauses.hasBacklog());
      return readRevision(OptionalLong.of(arrivalNanos));
    }
    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("revision must be an integer, found '" + text + "'", e);
    }
  }

  private OptionalLong readRevision(OptionalLong arrivalNanos) throws IOException {
    RevisionSource.Reading reading;
    try {
      reading = source.readRevision();
    } catch (NoSuchElementException earlierRelease) {
      return OptionalLong.empty();
    }
    if (reading.revision() == RevisionSource.UNCONDITIONAL) {
      return OptionalLong.empty();
    }
    long nowNanos = System.nanoTime();
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos.orElse(nowNanos));
    return OptionalLong.of(
        delayMillis <= MAX_TIMELY_DELAY_MILLIS
            ? reading.revision()
            : Math.min(reading.revision(), reading.clusterMillis() - delayMillis));
  }
}
