package io.raceproof.agent.record;

import io.raceproof.agent.context.ContextMemory;
import io.raceproof.agent.memory.AgentMemory;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.concurrent.DaemonThreads;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Turns recording off for the kill switch, a full budget or a full heap, and on again. A gap starts
 * before recording stops and ends after it resumes. Thread-safe.
 */
final class RecordingSwitch {
  private static final long POLL_INTERVAL_NANOS = 200_000_000;
  private static final long PAUSE_NANOS = 1_000_000_000;

  private final EventBuffer buffer;
  private final @Nullable Path killSwitchFile;
  private volatile boolean enabled = true;
  private boolean killed;
  private boolean paused;
  private long resumeNanos;

  private RecordingSwitch(EventBuffer buffer, @Nullable Path killSwitchFile) {
    this.buffer = buffer;
    this.killSwitchFile = killSwitchFile;
  }

  static RecordingSwitch start(EventBuffer buffer, @Nullable Path killSwitchFile) {
    RecordingSwitch created = new RecordingSwitch(buffer, killSwitchFile);
    created.pollState();
    DaemonThreads.startThread("raceproof-monitor", created::monitorState);
    return created;
  }

  boolean isEnabled() {
    return enabled;
  }

  /** Allocates nothing. {@code cause} is {@code BUFFER_FULL} or {@code HOOK_FAILURE}. */
  synchronized void pauseRecording(Gap.Cause cause) {
    buffer.setGapOngoing(cause, true);
    resumeNanos = System.nanoTime() + PAUSE_NANOS;
    paused = true;
    enabled = false;
  }

  private void monitorState() {
    while (true) {
      try {
        // A service that interrupts every thread must not make this one spin.
        var unused = Thread.interrupted();
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        pollState();
      } catch (RuntimeException | Error ignored) {
        // The next poll repeats the work.
      }
    }
  }

  private void pollState() {
    boolean killRequested = killSwitchFile != null && Files.exists(killSwitchFile);
    updateState(killRequested);
    if (killRequested) {
      AgentMemory.releaseAll();
    }
    AgentMemory.reclaimCollected();
    ContextMemory.updateBalance();
  }

  private synchronized void updateState(boolean killRequested) {
    if (!killRequested && !killed && !paused) {
      return;
    }
    buffer.setGapOngoing(Gap.Cause.DISABLED, killed || killRequested);
    killed = killRequested;
    paused &= System.nanoTime() - resumeNanos < 0;
    enabled = !killed && !paused;
    buffer.setGapOngoing(Gap.Cause.DISABLED, killed);
    if (!paused) {
      buffer.setGapOngoing(Gap.Cause.BUFFER_FULL, false);
      buffer.setGapOngoing(Gap.Cause.HOOK_FAILURE, false);
    }
  }
}
