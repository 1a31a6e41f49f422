package io.raceproof.server.cli;

import io.raceproof.replay.worker.Sandbox;
import io.raceproof.server.local.ExitGuard;
import java.io.Closeable;
import java.io.IOException;

/** A sandbox for one command. Its processes and files are removed on close or on a signal. */
final class TemporarySandbox implements Closeable {
  private final Sandbox sandbox;
  private final ExitGuard guard;

  TemporarySandbox(TuningOptions tuning) {
    sandbox = new Sandbox(tuning.toSandboxOptions().withSlotCount(1));
    guard = new ExitGuard(sandbox::close);
  }

  Sandbox getSandbox() {
    return sandbox;
  }

  @Override
  public void close() throws IOException {
    guard.close();
  }
}
