package io.raceproof.protocol.gate;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import java.util.List;

/** A message from an agent in replay mode to its sandbox's host. */
public sealed interface AgentMessage {
  /** The first message of a connection. */
  record Hello(long processKey, String buildDigest, String classPath) implements AgentMessage {}

  /** The service bound {@code requestedPort}, and accepts its connections on {@code actualPort}. */
  record Listening(int requestedPort, int actualPort) implements AgentMessage {}

  /** Asks for the address of a host name. The reply holds the address's bytes. */
  record NameQuery(String hostName) implements AgentMessage {}

  /** Asks where to connect instead of an IP address and port. The reply is a loopback port. */
  record RouteQuery(String address, int port) implements AgentMessage {}

  /** Asks to prepare and route the private server for a pending operation. The reply is empty. */
  record StoreQuery(Operation pending) implements AgentMessage {}

  /** Asks a private store without a network server to execute an operation, and for its reply. */
  record StoreRequest(Operation pending) implements AgentMessage {}

  /** Asks for a task's {@link TaskValues}. The reply is empty for a task outside the run. */
  record ValuesQuery(long traceId, StepPath taskPath) implements AgentMessage {}

  /** A call is about to be sent to the router, which holds it. */
  record CallStarted(Event event) implements AgentMessage {}

  /**
   * A command, a consumer's poll or a root entry waits for the reply. For an entry, the reply is
   * the trace id to use.
   */
  record GateReached(long threadId, boolean poll, Event event) implements AgentMessage {}

  /**
   * A timer waits for the reply, which expires it.
   *
   * @param traceId 0 outside a trace
   * @param jobName the name under which a scheduled task's runs are recorded; otherwise empty
   * @param periodNanos the longest time between two runs of the job, if its scheduler declares one;
   *     otherwise 0
   */
  record TimerStarted(
      long threadId,
      TimerKind kind,
      long traceId,
      StepPath path,
      long durationNanos,
      String jobName,
      long periodNanos)
      implements AgentMessage {}

  /** The request with this frame's id no longer waits for a reply. */
  record Withdrawn() implements AgentMessage {}

  record EventCompleted(Event event) implements AgentMessage {}

  /** What application code has compared since the previous such message. */
  record ValuesCompared(List<Comparison> comparisons) implements AgentMessage {}

  record SideEffectCaused(long traceId, SideEffect effect) implements AgentMessage {}

  /** A hook failed or turned off, so the process may execute operations that no gate holds. */
  record HookFailed(String library, String description) implements AgentMessage {}

  /** Sent by ordinal. */
  enum TimerKind {
    SLEEP,
    TIMEOUT,
    /** A task that runs once. */
    DELAYED_JOB,
    PERIODIC_JOB
  }
}
