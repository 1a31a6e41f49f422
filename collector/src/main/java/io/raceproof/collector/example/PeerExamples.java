package io.raceproof.collector.example;

import io.raceproof.protocol.cluster.Member;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The sites of which other collectors have announced an example. Every collector stores batches of
 * a busy site, and two examples of it are enough. A lost announcement only costs a further example.
 * See journal/live-ingest.md. Confined to the collector's thread.
 */
public final class PeerExamples {
  private static final int MAX_ID_COUNT = 1 << 18;

  private record Announcement(Member holder, long expiryMicros) {}

  /** The holders are in different zones or, without zones, in different failure domains. */
  private record Holders(Announcement newer, @Nullable Announcement older) {}

  private final Predicate<Member> isActive;
  private final Consumer<List<Long>> broadcaster;
  private final Long2ObjectHashMap<Holders> holdersById = new Long2ObjectHashMap<>();

  /**
   * @param isActive whether a collector is in the map and does not drain
   * @param broadcaster passes ids to {@link #addAnnouncement} on the other collectors
   */
  public PeerExamples(Predicate<Member> isActive, Consumer<List<Long>> broadcaster) {
    this.isActive = isActive;
    this.broadcaster = broadcaster;
  }

  /** An announcement expires when its holder would replace the example. */
  public void addAnnouncement(Member holder, List<Long> ids, long nowMicros) {
    if (holdersById.size() > MAX_ID_COUNT) {
      holdersById.clear();
    }
    Announcement added = new Announcement(holder, nowMicros + SiteSampler.RESET_MICROS);
    for (long id : ids) {
      Holders known = holdersById.get(id);
      holdersById.put(
          id, new Holders(added, known == null ? null : selectPartner(known, holder, nowMicros)));
    }
  }

  void announceIds(List<Long> ids) {
    if (!ids.isEmpty()) {
      broadcaster.accept(ids);
    }
  }

  boolean hasTwoHolders(long id, long nowMicros) {
    Holders holders = holdersById.get(id);
    return holders != null
        && isValid(holders.newer, nowMicros)
        && holders.older != null
        && isValid(holders.older, nowMicros);
  }

  /** Returns the newest valid announcement whose holder does not fail with {@code holder}. */
  private @Nullable Announcement selectPartner(Holders known, Member holder, long nowMicros) {
    if (isPartner(known.newer, holder, nowMicros)) {
      return known.newer;
    }
    return known.older != null && isPartner(known.older, holder, nowMicros) ? known.older : null;
  }

  private boolean isPartner(Announcement announcement, Member holder, long nowMicros) {
    return isValid(announcement, nowMicros)
        && !announcement.holder.sharesFailureDomain(holder)
        && !announcement.holder.getZoneOrDomain().equals(holder.getZoneOrDomain());
  }

  private boolean isValid(Announcement announcement, long nowMicros) {
    return nowMicros < announcement.expiryMicros && isActive.test(announcement.holder);
  }
}
