package io.raceproof.agent.context;

import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import java.util.List;
import java.util.function.Supplier;

/** A delivery or job run: a trace whose root entry has no caller and no response. */
public final class RootTrace {
  static final String JOB_ENDPOINT_PREFIX = "JOB ";
  private static final StepPath FIRST_STEP = StepPath.of(1);

  private final Entry entry;
  private final Operation operation;
  private final List<MessageLink> messages;

  private RootTrace(Entry entry, Operation operation, List<MessageLink> messages) {
    this.entry = entry;
    this.operation = operation;
    this.messages = messages;
  }

  /** Starts the trace without activating it. In replay mode it blocks until admitted. */
  public static RootTrace start(String endpoint, Operation operation, List<MessageLink> messages) {
    Backend backend = AgentRuntime.getBackend();
    Supplier<Redactor> redactor =
        () -> AgentRuntime.getProcessRedactor().createForEntry(operation.request());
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
    return new RootTrace(entry, operation, messages);
  }

  static RootTrace startJob(String name) {
    return start(
        JOB_ENDPOINT_PREFIX + name,
        new Operation(Protocol.JOB, name, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of());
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
    entry.finish(new EventContent(withCompletion(operation, completion), List.of(), messages));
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
