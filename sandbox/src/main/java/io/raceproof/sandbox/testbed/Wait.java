package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.gate.GateConnection;
import java.time.Duration;

/** One unanswered {@code GateReached} or {@code TimerStarted} request of an agent. */
record Wait(
    long gateId,
    ServiceProcess process,
    GateConnection connection,
    GateConnection.Request request) {
  enum Kind {
    COMMAND,
    POLL,
    DELIVERY,
    /** The start of a job run or of a background loop's iteration. */
    JOB_ENTRY,
    SLEEP,
    TIMEOUT,

    DELAYED_JOB,
    PERIODIC_JOB
  }

  Kind getKind() {
    if (request.message() instanceof AgentMessage.GateReached gate) {
      if (gate.poll()) {
        return Kind.POLL;
      }
      if (gate.event().kind() != EventKind.ENTRY) {
        return Kind.COMMAND;
      }
      return gate.event().operation().protocol() == Protocol.JOB ? Kind.JOB_ENTRY : Kind.DELIVERY;
    }
    return switch (getTimer().kind()) {
      case SLEEP -> Kind.SLEEP;
      case TIMEOUT -> Kind.TIMEOUT;
      case DELAYED_JOB -> Kind.DELAYED_JOB;
      case PERIODIC_JOB -> Kind.PERIODIC_JOB;
    };
  }

  boolean matches(ServiceProcess owner, Kind kind) {
    return process.equals(owner) && getKind() == kind;
  }

  /** Whether this is the timer or the entry gate of the job {@code name}. */
  boolean isStartOf(String name) {
    return isTimer()
        ? getTimer().jobName().equals(name)
        : getKind() == Kind.JOB_ENTRY && getEvent().operation().target().equals(name);
  }

  boolean isTimer() {
    return request.message() instanceof AgentMessage.TimerStarted;
  }

  AgentMessage.TimerStarted getTimer() {
    return (AgentMessage.TimerStarted) request.message();
  }

  Duration getDuration() {
    return Duration.ofNanos(getTimer().durationNanos());
  }

  Event getEvent() {
    return ((AgentMessage.GateReached) request.message()).event();
  }

  long getTraceId() {
    return isTimer() ? getTimer().traceId() : getEvent().position().traceId();
  }

  long getThreadId() {
    return request.message() instanceof AgentMessage.GateReached gate
        ? gate.threadId()
        : getTimer().threadId();
  }
}
