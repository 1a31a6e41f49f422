package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Resource;
import java.util.List;

/**
 * A code site that reads or consumes some keys, or writes them in a job.
 *
 * @param id hash of the service, the endpoints and the methods, so that it outlasts a change of
 *     line numbers
 * @param rank how much the site's example shows: 0 for a read that found no value, and for a job
 *     more with each operation of its run
 */
public record ReaderSite(long id, String store, KeyTemplate keys, int rank) {
  public ReaderSite {
    store = Resource.omitServer(store);
  }

  public boolean usesAny(List<Resource> resources) {
    return resources.stream()
        .anyMatch(
            resource ->
                keys.matches(resource.key())
                    && Resource.omitServer(resource.store()).equals(store));
  }

  public ReaderSite withKeys(KeyTemplate replacement) {
    return new ReaderSite(id, store, replacement, rank);
  }
}
