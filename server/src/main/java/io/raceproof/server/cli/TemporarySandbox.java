package io.raceproof.server.cli;

import io.raceproof.protocol.io.Directories;
import io.raceproof.replay.worker.Sandbox;
import io.raceproof.server.local.ExitGuard;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A sandbox for one command. Its processes and files are removed on close or on a signal. */
final class TemporarySandbox implements Closeable {
  private final Sandbox sandbox;
  private final ExitGuard guard;

  TemporarySandbox(TuningOptions tuning) throws IOException {
    Path directory = Files.createTempDirectory("raceproof-sandbox");
    Sandbox created = new Sandbox(tuning.toSandboxOptions(directory).withSlotCount(1));
    sandbox = created;
    guard =
        new ExitGuard(
            () -> {
              created.close();
              Directories.deleteTree(directory);
            });
  }

  Sandbox getSandbox() {
    return sandbox;
  }

  @Override
  public void close() throws IOException {
    guard.close();
  }
}
