package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.agent.weave.BridgeSupport;
import io.raceproof.agent.weave.HostException;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlSession;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the JDBC hook in the test's own process, and collects what it records. */
public final class JdbcRecorder implements Backend {
  private final Redactor redactor;
  private Function<Operation, @Nullable Operation> sandbox = pending -> null;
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
    return openConnection(url, url);
  }

  /** Connects to {@code url}, as a driver does that the service gave {@code reportedUrl}. */
  public static Connection openConnection(String url, String reportedUrl)
      throws SQLException, IOException {
    Connection connection = DriverManager.getConnection(url, SqlSession.SANDBOX_USER, "");
    DriverAdvice.addConnection(DriverManager.getDriver(url), reportedUrl, null, connection);
    return (Connection) interceptCalls(connection, Connection.class);
  }

  public static SqlIdentity probeIdentity(String url) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url, SqlSession.SANDBOX_USER, "")) {
      return IdentityProbe.probeTarget(
              connection, new SqlIdentity(SqlDialect.MYSQL, "127.0.0.1:1", "shop"))
          .identity();
    }
  }

  /** Reads the catalog that a recording agent keeps current in the background. */
  public static void readCatalog(String url) throws IOException {
    SqlIdentity identity = JdbcUrl.parseUrl(url).resolveIdentity();
    ConstraintMonitor.getMonitor(
            identity,
            identity.dialect() == SqlDialect.POSTGRESQL ? "public" : "",
            () -> DriverManager.getConnection(url, SqlSession.SANDBOX_USER, ""))
        .scheduleRead()
        .completion()
        .join();
  }

  /** Calls the advice as the woven driver would. */
  private static Object interceptCalls(Object target, Class<?> type) {
    return Proxy.newProxyInstance(
        JdbcRecorder.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          if (method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          try {
            Object advised = InterceptionAdvice.interceptCall(target, method, arguments);
            Object result =
                advised == null
                    ? method.invoke(target, arguments)
                    : BridgeSupport.unmaskNull(advised);
            return result instanceof Statement
                ? interceptCalls(result, method.getReturnType())
                : result;
          } catch (HostException | InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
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

  /** Sets what answers the hook's requests to the sandbox. */
  public void setSandbox(Function<Operation, @Nullable Operation> replacement) {
    sandbox = replacement;
  }

  @Override
  public @Nullable Operation executeOperation(Operation pending) {
    return sandbox.apply(pending);
  }

  @Override
  public void countUnwatched(String library, String description) {
    unwatched.add(description);
  }

  public interface Body {
    void run() throws SQLException;
  }
}
