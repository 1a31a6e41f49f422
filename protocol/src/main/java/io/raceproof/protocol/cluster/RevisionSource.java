package io.raceproof.protocol.cluster;

import java.io.IOException;

/**
 * Orders operators' commands. A command carries the revision that its sender read first, and
 * applies only if no other command has changed its target since. So a delayed copy of it changes
 * nothing.
 */
public interface RevisionSource {
  /** The revision of a command that applies in any case. Formats before 5 have no other. */
  long UNCONDITIONAL = Long.MAX_VALUE;

  /**
   * The leader's answer.
   *
   * @param revision that of the latest command
   * @param clusterMillis the leader's time. A command's revision is at least its time
   */
  record Reading(long revision, long clusterMillis) {}

  /** A leader of an earlier release throws {@link java.util.NoSuchElementException}. */
  Reading readRevision() throws IOException;
}
