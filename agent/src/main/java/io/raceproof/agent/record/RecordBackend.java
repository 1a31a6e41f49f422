package io.raceproof.agent.record;

import io.raceproof.agent.AgentSettings;
import io.raceproof.agent.context.Backend;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.emitter.Emitter;
import io.raceproof.emitter.EmitterSettings;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.event.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Record mode: hands events to the emitter, and never blocks. Thread-safe. */
public final class RecordBackend implements Backend {
  private static final long KILL_SWITCH_POLL_NANOS = 200_000_000;

  private final Origin origin;
  private final Emitter emitter;
  private final EventBuffer buffer;
  private volatile boolean enabled = true;
  private volatile boolean exiting;

  private RecordBackend(Origin origin, Emitter emitter) {
    this.origin = origin;
    this.emitter = emitter;
    buffer = emitter.getBuffer();
  }

  public static RecordBackend start(Origin origin) throws IOException {
    List<String> collectors = AgentSettings.getCollectors();
    if (collectors.isEmpty()) {
      throw new IllegalArgumentException("set -Draceproof.collectors or RACEPROOF_COLLECTORS");
    }
    Emitter emitter =
        Emitter.start(
            new EmitterSettings(
                origin,
                collectors,
                AgentSettings.getCredentialsDirectory(),
                EmitterSettings.DEFAULT_BUFFER_BYTES));
    // The JVM skips the phase that ends in shutDown() unless some hook is registered.
    Runtime.getRuntime().addShutdownHook(new Thread("raceproof-shutdown"));
    RecordBackend backend = new RecordBackend(origin, emitter);
    Path killSwitchFile = AgentSettings.getKillSwitchFile();
    if (killSwitchFile != null) {
      backend.enabled = !Files.exists(killSwitchFile);
      DaemonThreads.startThread(
          "raceproof-kill-switch", () -> backend.watchKillSwitch(killSwitchFile));
    }
    return backend;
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
  public void emit(DeferredEvent event) {
    buffer.emitEvent(event);
  }

  @Override
  public Runnable beginAccess(Supplier<long[]> keyHashes) {
    EventBuffer.PendingCommand command = buffer.beginCommand(keyHashes);
    // In this order, a command that passes is pending or emitted at the last seal.
    if (exiting) {
      command.end();
      awaitExit();
    }
    return command::end;
  }

  @Override
  public void shutDown() {
    exiting = true;
    emitter.close();
  }

  @Override
  public boolean isEnabled() {
    return enabled;
  }

  @Override
  public void countUnwatched(String library, String description) {
    buffer.countUnwatched(library, description);
  }

  /**
   * Only the wait for the last acknowledgement keeps the JVM alive now. Without the agent it would
   * have halted, so a command that no batch can hold any more must not execute.
   */
  private static void awaitExit() {
    new Semaphore(0).acquireUninterruptibly();
  }

  /** Reports each disabled interval as a gap in advance, so that no seal covers it. */
  private void watchKillSwitch(Path file) {
    while (!Thread.currentThread().isInterrupted()) {
      boolean disabled = Files.exists(file);
      if (disabled || !enabled) {
        long nowMicros = getClock().readMicros();
        buffer.recordGap(
            Gap.Cause.DISABLED, nowMicros, nowMicros + 2 * KILL_SWITCH_POLL_NANOS / 1000);
      }
      enabled = !disabled;
      LockSupport.parkNanos(KILL_SWITCH_POLL_NANOS);
    }
  }
}
