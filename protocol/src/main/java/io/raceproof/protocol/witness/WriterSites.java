package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Resource;

/**
 * The sites at which a request or delivery writes a key. Their examples are stored under a store
 * name of their own, so a query for readers returns none of them, also in an earlier release.
 */
public final class WriterSites {
  private static final String STORE_PREFIX = "writers:";

  private WriterSites() {}

  /** An example with a higher {@code readSiteCount} shows more sources of the written value. */
  public static ReaderSite createSite(long id, String store, KeyTemplate keys, int readSiteCount) {
    return new ReaderSite(id, STORE_PREFIX + store, keys, 1 + readSiteCount);
  }

  /** Returns the resource by which a query for examples finds the writers of {@code key}. */
  public static Resource createQueryKey(Resource key) {
    return new Resource(STORE_PREFIX + key.store(), key.key(), "");
  }
}
