package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Resource;
import java.util.List;
import java.util.Map;

/**
 * The readers on which a verdict rests. Another reader of its keys may change the verdict.
 *
 * @param ranksBySite for each {@link ReaderSite#id}, the highest rank that the collectors had
 */
public record ConsultedReaders(List<Resource> keys, Map<Long, Integer> ranksBySite) {
  public static final ConsultedReaders NONE = new ConsultedReaders(List.of(), Map.of());

  /**
   * Whether {@code site} uses the keys and was unknown, or known only by an example that showed
   * less.
   */
  public boolean lacksSite(ReaderSite site) {
    return site.rank() > ranksBySite.getOrDefault(site.id(), -1) && site.usesAny(keys);
  }
}
