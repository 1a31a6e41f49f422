package io.raceproof.agent.context;

import io.raceproof.agent.memory.MemoryAccount.Reservation;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.redaction.Redactor;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The handling of one request, delivery or job run. It emits one event. Thread-safe. */
public final class Entry {
  private final Task task;
  private final Step step;
  private final @Nullable Reservation reservation;
  private final boolean requestRefused;
  private final AtomicBoolean emitted = new AtomicBoolean();
  private volatile long respondedMicros;

  /** The context of the call that this request answers. Set before the entry is published. */
  private @Nullable CausalContext directCaller;

  /** A copied context that no label links to this entry. Set like {@link #directCaller}. */
  private @Nullable CausalContext unlinkedSender;

  private Entry(EntryScope scope, TaskClock clock, long requestBytes) {
    // A handler may have effects through a library that has no hook.
    AgentRuntime.getBackend().blockIfExiting();
    scope.joins.beginEntry();
    task = new Task(scope, clock);
    scope.entryTask = task;
    step = Step.start(scope, clock.nextLabel(), scope.getSite());
    reservation = requestBytes == 0 ? null : scope.memory.reserveBytes(this, requestBytes);
    requestRefused =
        requestBytes > 0 && reservation == null && !AgentRuntime.getBackend().isReplay();
  }

  /**
   * Starts handling a request; the caller activates and ends {@link #getTask()}.
   *
   * @param contextHeader the request's {@link CausalContext}; null, malformed or stale starts a
   *     trace, as does a copy of one that is in use. A later copy is a hop's further request
   * @param requestBytes the memory that the hook retains until {@link #finish}
   */
  public static Entry startRequest(
      @Nullable String contextHeader,
      String endpoint,
      long requestBytes,
      Supplier<Redactor> redactor) {
    Site site = AgentRuntime.getSites().getEntrySite(endpoint);
    CausalContext caller = CausalContext.parseHeader(contextHeader);
    if (caller == null) {
      return startRoot(site, requestBytes, redactor);
    }
    // A sandbox sends the same context in every run.
    ReceivedContexts.Claim claim =
        AgentRuntime.getBackend().isReplay()
            ? ReceivedContexts.Claim.FIRST
            : ReceivedContexts.claimContext(caller, Step.readClock());
    Entry entry =
        switch (claim) {
          case FIRST -> startCallee(caller, site, requestBytes, redactor);
          case SEQUENTIAL_COPY ->
              startCallee(appendRelayStep(caller), site, requestBytes, redactor);
          case OVERLAPPING_COPY, STALE -> startRoot(site, requestBytes, redactor);
        };
    entry.directCaller = claim == ReceivedContexts.Claim.FIRST ? caller : null;
    entry.unlinkedSender = claim == ReceivedContexts.Claim.OVERLAPPING_COPY ? caller : null;
    return entry;
  }

  private static Entry startRoot(Site site, long requestBytes, Supplier<Redactor> redactor) {
    return new Entry(
        new EntryScope(generateTraceId(), site, redactor), TaskClock.startRoot(), requestBytes);
  }

  /**
   * As {@link #startRequest}, for a request that an unwatched hop makes while it handles the call
   * or message whose context is {@code relayedContext}.
   */
  public static Entry startRelayedRequest(
      String relayedContext, String endpoint, long requestBytes, Supplier<Redactor> redactor) {
    CausalContext sender = CausalContext.parseHeader(relayedContext);
    if (sender == null || !ReceivedContexts.isRecent(sender, Step.readClock())) {
      return startRequest(null, endpoint, requestBytes, redactor);
    }
    return startCallee(
        appendRelayStep(sender),
        AgentRuntime.getSites().getEntrySite(endpoint),
        requestBytes,
        redactor);
  }

  private static CausalContext appendRelayStep(CausalContext sender) {
    return sender.appendStep(
        ThreadLocalRandom.current().nextInt(StepPath.MIN_RELAY_STEP, StepPath.MAX_RELAY_STEP + 1));
  }

  private static Entry startCallee(
      CausalContext caller, Site site, long requestBytes, Supplier<Redactor> redactor) {
    AgentRuntime.getBackend().getClock().observePeer(caller.sentMicros());
    return new Entry(
        new EntryScope(caller, site, redactor),
        TaskClock.startBranch(caller.label()),
        requestBytes);
  }

  /** Starts a delivery or job run, which has no response. */
  static Entry startDetached(
      long traceId, String endpoint, long requestBytes, Supplier<Redactor> redactor) {
    EntryScope scope =
        new EntryScope(traceId, AgentRuntime.getSites().getEntrySite(endpoint), redactor);
    scope.detach();
    scope.releaseEvents();
    return new Entry(scope, TaskClock.startRoot(), requestBytes);
  }

  static long generateTraceId() {
    long traceId = ThreadLocalRandom.current().nextLong();
    return traceId == 0 ? 1 : traceId;
  }

  /** Whether the request is the one that its context's call addressed, as far as is known. */
  public boolean hasDirectCaller() {
    return directCaller != null;
  }

  /** Returns the context that a concurrent request of this process carried first, if any. */
  public @Nullable CausalContext getUnlinkedSender() {
    return unlinkedSender;
  }

  /** Whether the request's bytes exceeded the memory budget. */
  boolean isRequestRefused() {
    return requestRefused;
  }

  /** Returns the bytes that the hook retains until {@link #finish}, or null if there are none. */
  public @Nullable Reservation getReservation() {
    return reservation;
  }

  public Task getTask() {
    return task;
  }

  /**
   * Marks the point where the response leaves; later work is concurrent with the caller's.
   *
   * @return the context for the response to carry
   */
  public CausalContext respond() {
    Task current = Tracer.getCurrentTask();
    Label released =
        (current != null && current.scope == task.scope ? current : task).detachLabel();
    respondedMicros = Step.readClock();
    task.scope.detach();
    task.scope.unfinishedWork.noteResponse();
    if (directCaller != null) {
      ReceivedContexts.markAnswered(directCaller);
    }
    return task.scope.createContext(released, respondedMicros);
  }

  /** Emits the entry's event. Only the first call has an effect. */
  public void finish(ContentSource content) {
    if (emitted.compareAndSet(false, true)) {
      EntryMemory.releaseBytes(reservation);
      createFinalStep().emitEvent(EventKind.ENTRY, readEndMicros(), content);
    }
  }

  Event createPendingEvent(Operation operation, List<MessageLink> messages) {
    return createFinalStep()
        .createEvent(EventKind.ENTRY, readEndMicros(), operation, List.of(), messages);
  }

  private long readEndMicros() {
    return respondedMicros == 0 ? Step.readClock() : respondedMicros;
  }

  private Step createFinalStep() {
    // The route may have been named after the start.
    Site site = task.scope.getSite();
    if (site.equals(step.site())) {
      return step;
    }
    TaskState initial = step.state();
    TaskState state =
        new TaskState(
            task.scope.getTaskState().rootEndpointId(),
            initial.detached(),
            initial.lockDigest(),
            initial.clockUncertaintyMicros());
    return new Step(task.scope, step.label(), site, state, step.startMicros());
  }
}
