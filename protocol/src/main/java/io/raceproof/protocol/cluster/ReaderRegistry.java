package io.raceproof.protocol.cluster;

import io.raceproof.protocol.witness.ReaderSite;
import java.io.IOException;
import java.util.List;

/**
 * The controller's interface for the reading sites that collectors have examples of. Calls block
 * and may be retried.
 */
public interface ReaderRegistry {
  /**
   * The sites that one collector added or improved between two of its cursors.
   *
   * @param fromCursor 0 if {@code sites} are all of the collector's
   */
  record SitePage(List<ReaderSite> sites, long fromCursor, long cursor) {}

  /** Returns the cursor from which the collector must continue, which is 0 for a new leader. */
  long reportReaderSites(String collectorId, SitePage page) throws IOException;
}
