package io.raceproof.agent.hook.jdbc;

import static java.util.Objects.requireNonNull;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Runs the JDBC hook in the test's own process, and collects what it records. */
public final class JdbcRecorder implements Backend {
  private final Redactor redactor;
  private final HybridClock clock = HybridClock.createSystemClock();
  private final List<Event> commands = new ArrayList<>();
  private final List<String> unwatched = new ArrayList<>();

  public JdbcRecorder(Path directory) throws IOException {
    Files.writeString(directory.resolve("redaction.key"), "test key");
    redactor = Redactor.create(directory, List.of());
    setRedaction(true);
  }

  public void setRedaction(boolean enabled) {
    AgentRuntime.initialize(
        this, enabled ? redactor : Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  public static Connection openConnection(String url) throws SQLException, IOException {
    return requireNonNull(
        DriverAdvice.wrapConnection(
            DriverManager.getDriver(url),
            url,
            null,
            DriverManager.getConnection(url, SqlSession.SANDBOX_USER, "")));
  }

  /** Runs {@code body} in a trace of its own, and returns its commands. */
  public List<Event> recordCommands(Body body) {
    commands.clear();
    unwatched.clear();
    Tracer.runJob(
        "request",
        () -> {
          try {
            body.run();
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
    return List.copyOf(commands);
  }

  public List<String> getUnwatched() {
    return unwatched;
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "shop", "shop-1", "");
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  /** Replay mode parses on the calling thread, so that no result depends on timing. */
  @Override
  public boolean isReplay() {
    return true;
  }

  @Override
  public void emit(DeferredEvent deferred) {
    Event event = deferred.createEvent();
    if (event.kind() == EventKind.COMMAND) {
      commands.add(event);
    }
  }

  @Override
  public void countUnwatched(String library, String description) {
    unwatched.add(description);
  }

  public interface Body {
    void run() throws SQLException;
  }
}
