package io.raceproof.agent.context;

import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One outgoing request. It forks the callee's branch, which is joined only by a task that consumes
 * the reply. Thread-safe.
 */
public final class Call implements Joinable {
  /** A call with its exchange, without bodies that have their own account. */
  private static final long CALL_BYTES = 2048;

  private final Step step;
  private final @Nullable Reservation reservation;
  private final AtomicBoolean emitted = new AtomicBoolean();
  private volatile @Nullable Release reply;

  /** Published by {@link #reply}. */
  private long repliedMicros;

  /** Threads that race to set it compute a valid header each. */
  private @Nullable String contextHeader;

  private Call(Step step) {
    this.step = step;
    reservation = step.scope().memory.reserveBytes(this, CALL_BYTES + step.label().estimateBytes());
  }

  /** Forks from the current task. Returns null if the call is not to be recorded. */
  public static @Nullable Call begin() {
    Task task = Tracer.getOrStartTask(/* isCall= */ true);
    if (task == null) {
      return null;
    }
    Call call =
        new Call(
            Step.start(task.scope, task.beginOperation(true), Tracer.captureSite(task, "call")));
    if (call.reservation == null) {
      return null;
    }
    task.scope.unfinishedWork.addCall();
    return call;
  }

  /** Returns the bytes that the hook retains until {@link #finish}. */
  public @Nullable Reservation getReservation() {
    return reservation;
  }

  /** Returns the value of the request's {@link CausalContext#HEADER_NAME} header. */
  public String formatContextHeader() {
    String header = contextHeader;
    if (header == null) {
      header =
          ContextHeaders.formatHeader(step.scope().createContext(step.label(), step.startMicros()));
      contextHeader = header;
    }
    return header;
  }

  /** Tells the sandbox that the call is about to be sent. Only for replay mode. */
  public void announce(Operation pending) {
    AgentRuntime.getBackend().announceCall(step.createEvent(EventKind.CALL, 0, pending));
  }

  /**
   * Makes the call joinable.
   *
   * @param replyHeader the reply's context, if any
   * @return whether an instrumented callee answered this very call
   */
  public boolean receiveReply(@Nullable String replyHeader) {
    CausalContext callee = CausalContext.parseHeader(replyHeader);
    long traceId = step.scope().traceId;
    Label fork = step.label();
    boolean instrumented = false;
    Label last = new Label(fork.path().appendStep(0), fork.unjoined(), fork.inexact());
    if (callee != null
        && callee.traceId() == traceId
        && callee.label().path().isInside(fork.path())) {
      AgentRuntime.getBackend().getClock().observePeer(callee.sentMicros());
      last = callee.label();
      instrumented = true;
      if (callee.keysListed()) {
        step.scope().keysListed = true;
      }
    }
    repliedMicros = Step.readClock();
    reply = new Release(traceId, fork.path(), last, true);
    return instrumented;
  }

  /** Emits the event. Only the first call has an effect. */
  public void finish(ContentSource content) {
    if (emitted.compareAndSet(false, true)) {
      long endMicros = reply == null ? Step.readClock() : repliedMicros;
      EntryMemory.releaseBytes(reservation);
      step.emitEvent(EventKind.CALL, endMicros, content);
      step.scope().unfinishedWork.removeWork();
    }
  }

  @Override
  public void joinInto(Task joiner) {
    Release received = reply;
    if (received != null) {
      received.joinInto(joiner);
    }
  }
}
