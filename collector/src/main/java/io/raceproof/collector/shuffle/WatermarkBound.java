package io.raceproof.collector.shuffle;

/**
 * An upper bound on every watermark that any collector reached in an earlier epoch. A watermark is
 * the minimum of the seals that all members announced, so each member's own announcements bound it.
 * For an epoch of which this collector was no member, only the clock does. Not thread-safe.
 */
public final class WatermarkBound {
  private long lastMemberEpoch = -1;
  private long announcedMicros;
  private long boundMicros;

  public void startEpoch(long epoch, boolean member, long wallMicros) {
    if (epoch != lastMemberEpoch + 1) {
      recordSeal(wallMicros);
    }
    boundMicros = announcedMicros;
    if (member) {
      lastMemberEpoch = epoch;
    }
  }

  /** Records a seal that this collector announces to its peers. */
  public void recordSeal(long sealedMicros) {
    announcedMicros = Math.max(announcedMicros, sealedMicros);
  }

  public long getBoundMicros() {
    return boundMicros;
  }
}
