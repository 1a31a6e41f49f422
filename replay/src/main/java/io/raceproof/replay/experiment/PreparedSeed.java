package io.raceproof.replay.experiment;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.UnknownRead;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * A seed whose reset is replaced by {@code preparation}, so that a run can start from an altered or
 * a final state.
 */
record PreparedSeed(Seed seed, Preparation preparation) implements Seed {
  interface Preparation {
    void prepareStores() throws IOException;
  }

  @Override
  public void resetStores() throws IOException {
    preparation.prepareStores();
  }

  /**
   * An experiment classifies values and is never the evidence of a harm, so it may read any state.
   */
  @Override
  public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
    return List.of();
  }

  @Override
  public Set<Resource> collectPlaceholders() throws IOException {
    return seed.collectPlaceholders();
  }

  @Override
  public List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
    return seed.resolveAccesses(runEvents);
  }
}
