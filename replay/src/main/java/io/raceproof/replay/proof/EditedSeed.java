package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.UnknownRead;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * A seed whose every reset ends with {@code edit}.
 *
 * @param reportsUnknownReads false if the edit makes recorded queries lose their recorded results
 */
record EditedSeed(Seed original, boolean reportsUnknownReads, Edit edit) implements Seed {
  interface Edit {
    void applyEdit() throws IOException;
  }

  /** Whether the stores' types and constraints admit the values of {@code seed}. */
  static boolean canLoad(Seed seed) throws IOException {
    try {
      seed.resetStores();
      return true;
    } catch (SandboxException | IllegalArgumentException refusedValue) {
      return false;
    }
  }

  @Override
  public void resetStores() throws IOException {
    original.resetStores();
    edit.applyEdit();
  }

  @Override
  public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
    return reportsUnknownReads ? original.findUnknownReads(runEvents) : List.of();
  }

  @Override
  public Set<Resource> collectPlaceholders() throws IOException {
    return original.collectPlaceholders();
  }

  @Override
  public List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
    return original.resolveAccesses(runEvents);
  }
}
