package io.raceproof.agent.context;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A delivery or job run: a trace whose root entry has no caller and no response. */
public final class RootTrace {
  static final String JOB_ENDPOINT_PREFIX = "JOB ";
  private static final StepPath FIRST_STEP = StepPath.of(1);

  private final Entry entry;

  /** Null if the memory budget has refused it, under a gap. The trace then has no entry. */
  private final @Nullable Operation operation;

  private final List<MessageLink> messages;

  private RootTrace(Entry entry, @Nullable Operation operation, List<MessageLink> messages) {
    this.entry = entry;
    this.operation = operation;
    this.messages = messages;
  }

  /**
   * Starts the trace without activating it. In replay mode it blocks until admitted.
   *
   * @param redactor supplies the redactor that has redacted {@code operation}
   */
  static RootTrace start(
      String endpoint,
      Operation operation,
      List<MessageLink> messages,
      Supplier<Redactor> redactor) {
    Backend backend = AgentRuntime.getBackend();
    Entry entry =
        Entry.startDetached(
            Entry.generateTraceId(), endpoint, operation.request().length(), redactor);
    if (backend.isReplay()) {
      Event pending =
          entry.createPendingEvent(withCompletion(operation, Completion.PENDING), messages);
      entry.getTask().discard();
      entry =
          Entry.startDetached(
              backend.admitRootEntry(pending), endpoint, operation.request().length(), redactor);
    }
    return entry.isRequestRefused()
        ? new RootTrace(entry, null, List.of())
        : new RootTrace(entry, operation, messages);
  }

  static RootTrace startJob(String name) {
    return start(
        JOB_ENDPOINT_PREFIX + name,
        new Operation(Protocol.JOB, name, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        () -> AgentRuntime.getProcessRedactor().createForEntry());
  }

  public Task getTask() {
    return entry.getTask();
  }

  /** Ends the root task and emits the entry, except for a job that did nothing. Idempotent. */
  public void end(Completion completion) {
    boolean idleJob = getTask().isJob() && isIdle(getTask());
    if (!idleJob || AgentRuntime.getBackend().isReplay()) {
      getTask().end();
      emitEntry(completion);
    } else {
      getTask().discard();
    }
  }

  /** Whether the task of a root entry has taken no step. */
  static boolean isIdle(Task root) {
    return root.getNextStepPath().equals(FIRST_STEP);
  }

  void emitEntry(Completion completion) {
    if (operation != null) {
      entry.finish(new EventContent(withCompletion(operation, completion), List.of(), messages));
    }
  }

  boolean isRecorded() {
    return operation != null;
  }

  private static Operation withCompletion(Operation operation, Completion completion) {
    return new Operation(
        operation.protocol(),
        operation.target(),
        operation.request(),
        operation.response(),
        completion,
        operation.seedHints());
  }
}
