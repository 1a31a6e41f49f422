package io.raceproof.server.cli;

import io.raceproof.replay.worker.Sandbox;
import io.raceproof.server.local.ExitGuard;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A sandbox for one command. Its processes and files are removed on close or on a signal. */
final class TemporarySandbox implements Closeable {
  private final Sandbox sandbox;
  private final ExitGuard guard;

  TemporarySandbox(TuningOptions tuning) {
    this(tuning, null);
  }

  TemporarySandbox(TuningOptions tuning, @Nullable Path credentialsDirectory) {
    sandbox = new Sandbox(tuning.toSandboxOptions(credentialsDirectory, null).withSlotCount(1));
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
