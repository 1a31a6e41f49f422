package io.raceproof.agent.context;

import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Site;
import java.util.HashSet;
import java.util.Set;

/**
 * One pass of application code that runs outside any entry. A sleep does not end the pass, since a
 * job may sleep between its read and its write; reaching an earlier site after a sleep does.
 * Confined to one thread.
 */
final class ImplicitJob {
  /** A loop that never waits is split into passes of this duration. */
  private static final long MAX_BUSY_MICROS = 5_000_000;

  private final RootTrace trace;
  private final Set<Long> earlierSites = new HashSet<>();
  private final Set<Long> sitesSincePause = new HashSet<>();
  private long resumedMicros;

  ImplicitJob(RootTrace trace) {
    this.trace = trace;
  }

  /**
   * Emits the entry and the values so far, so that the trace is whole while the job sleeps. Returns
   * whether the job has performed an operation since its previous sleep.
   */
  boolean pause() {
    boolean active = !sitesSincePause.isEmpty();
    if (active) {
      earlierSites.addAll(sitesSincePause);
      sitesSincePause.clear();
      trace.getTask().release();
      trace.emitEntry(Completion.REPLIED);
    }
    return active;
  }

  /** Returns false if an operation at {@code site} belongs to the next pass. */
  boolean continuesAt(Site site) {
    long nowMicros = Step.readClock();
    if (sitesSincePause.isEmpty()) {
      resumedMicros = nowMicros;
    }
    boolean repeated = !sitesSincePause.add(site.id());
    return !earlierSites.contains(site.id())
        && !(repeated && nowMicros - resumedMicros > MAX_BUSY_MICROS);
  }
}
