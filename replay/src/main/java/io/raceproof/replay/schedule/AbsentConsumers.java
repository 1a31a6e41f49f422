package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.replay.plan.Events;
import io.raceproof.sandbox.testbed.Gate;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the live consumers that neither poll nor handle a message in one run. One that connects on
 * a library's real timer looks quiescent, and the run would omit its work. Not thread-safe.
 */
final class AbsentConsumers {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(3);

  private final RunContext context;
  private final Set<Origin> handlingOrigins = new HashSet<>();
  private final boolean mayWait;

  AbsentConsumers(RunContext context, Schedule schedule) {
    this.context = context;
    // On warm processes, the reference runs have already waited.
    mayWait = schedule.mode() != Schedule.Mode.SUSPECT || context.testbed().hasFreshProcesses();
  }

  /** Notes that the consumer of {@code message} has taken it, and may be busy from now on. */
  void addDelivery(PendingMessage message) {
    handlingOrigins.add(message.entry().origin());
  }

  boolean lacksConsumer(PendingMessage message) throws IOException {
    if (handlingOrigins.contains(message.entry().origin())
        || (message.publish() != null
            && !Events.reachesConsumer(message.publish(), message.entry()))) {
      return false;
    }
    for (Gate gate : context.testbed().listGates()) {
      if (gate instanceof Gate.Poll poll
          && poll.event().origin().equals(message.entry().origin())) {
        Operation operation = poll.event().operation();
        if (operation.protocol() == message.entry().operation().protocol()
            && context.stores().getBroker(operation).isConsumerOf(operation, message.entry())) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Waits in real time if {@code message} lacks its consumer, and returns whether it waited. Throws
   * {@link SandboxException} if the consumer stays absent.
   */
  boolean awaitConsumer(PendingMessage message) throws IOException {
    if (!mayWait || !lacksConsumer(message)) {
      return false;
    }
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < POLL_TIMEOUT.toNanos()) {
      context.testbed().awaitQuiescence();
      if (!lacksConsumer(message)) {
        return true;
      }
    }
    throw createFailure(message.isInjected());
  }

  static SandboxException createFailure(boolean recordedMessage) {
    return new SandboxException(
        "No consumer in the sandbox polled for a %s message"
            .formatted(recordedMessage ? "recorded" : "published"),
        "check that the catalog entry starts the service's consumers");
  }
}
