package io.raceproof.agent.record;

import io.raceproof.agent.AgentSettings;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Record mode: hands events to the emitter, and never blocks. Thread-safe. */
public final class RecordBackend implements Backend {

  private final Origin origin;
  private final Emitter emitter;
  private final EventBuffer buffer;
  private final RecordingSwitch recording;
  private final ExitBarrier exit = new ExitBarrier();

  private RecordBackend(Origin origin, Emitter emitter) {
    this.origin = origin;
    this.emitter = emitter;
    buffer = emitter.getBuffer();
    AgentMemory.setBudget(buffer.getBudget());
    recording = RecordingSwitch.start(buffer, AgentSettings.getKillSwitchFile());
  }

  public static RecordBackend start(Origin origin) throws IOException {
    List<String> collectors = AgentSettings.getCollectors();
    if (collectors.isEmpty()) {
      throw new IllegalArgumentException("set -Draceproof.collectors or RACEPROOF_COLLECTORS");
    }
    Emitter emitter =
        Emitter.startDeferred(
            new EmitterSettings(
                origin,
                collectors,
                AgentSettings.getCredentialsDirectory(),
                AgentMemory.BUDGET_BYTES));
    // The JVM skips the phase that ends in shutDown() unless some hook is registered.
    Runtime.getRuntime().addShutdownHook(new Thread("raceproof-shutdown"));
    return new RecordBackend(origin, emitter);
  }

  @Override
  public Origin getOrigin() {
    return origin;
  }

  @Override
  public HybridClock getClock() {
    return buffer.getClock();
  }

  @Override
  public void declareConsumer(String destination) {
    buffer.declareConsumer(destination);
  }

  @Override
  public void allowNetworkUse() {
    emitter.endDeferral();
  }

  @Override
  public void emit(DeferredEvent event) {
    emitter.endDeferral();
    try {
      buffer.emitEvent(event);
    } catch (VirtualMachineError failure) {
      buffer.recordLoss(event);
      reportFailure("agent", failure);
    }
  }

  @Override
  public Runnable beginAccess(Supplier<long[]> keyHashes) {
    EventBuffer.PendingCommand command = buffer.beginCommand(keyHashes);
    // In this order, a command that passes is pending or emitted at the last seal.
    if (exit.isExiting()) {
      command.end();
      exit.blockIfExiting();
    }
    return command::end;
  }

  @Override
  public void shutDown() {
    try {
      exit.beginExit();
    } finally {
      emitter.close();
    }
  }

  @Override
  public void blockIfExiting() {
    exit.blockIfExiting();
  }

  @Override
  public <T> void closeAtExit(T connection, Closer<T> closer) {
    exit.addConnection(connection, closer);
  }

  @Override
  public boolean isEnabled() {
    return recording.isEnabled();
  }

  @Override
  public void pauseRecording() {
    recording.pauseRecording(Gap.Cause.BUFFER_FULL);
    countUnwatched("agent", "operation past the memory budget");
  }

  @Override
  public void reportLoss(Gap.Cause cause) {
    long nowMicros = getClock().readMicros();
    buffer.recordGap(cause, nowMicros, nowMicros);
  }

  @Override
  public boolean isSampledOut(long startMicros, long endMicros) {
    return buffer.isSampledOut(startMicros, endMicros);
  }

  @Override
  public void skipEvent(EventKind kind, long startMicros, long endMicros) {
    buffer.skipEvent(kind, startMicros, endMicros);
  }

  @Override
  public void skipOutsideWrite(long startMicros) {
    buffer.skipOutsideWrite(startMicros);
  }

  @Override
  public void declareCallee(String target) {
    buffer.declareCallee(target);
  }

  @Override
  public void reportFailure(String library, Throwable failure) {
    if (failure instanceof VirtualMachineError) {
      recording.pauseRecording(Gap.Cause.HOOK_FAILURE);
    } else {
      reportLoss(Gap.Cause.HOOK_FAILURE);
    }
    Backend.super.reportFailure(library, failure);
  }

  @Override
  public void countUnwatched(String library, String description) {
    buffer.countUnwatched(library, description);
  }
}
