package io.raceproof.controller.state;

import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The last operator's command on each target, oldest first. Revisions follow the clock, so one from
 * before a restore is below those after it.
 */
@Stored
public final class RevisionTable {
  static final int MAX_TARGET_COUNT = 10_000;

  private final Map<String, Change> changes = new LinkedHashMap<>();
  private long lastRevision;

  /** Any target without an entry may have changed up to this revision. */
  private long evictedRevision;

  private record Change(long revision, long actionHash) {}

  /**
   * An operator's command, as far as its order matters.
   *
   * @param target what it changes, such as {@code outcome oc-1}
   * @param actionHash equal for commands that leave {@code target} in the same state
   * @param revision the revision that its sender had read
   */
  public record Request(String target, long actionHash, long revision) {}

  /** What has happened to a request's target since its revision. */
  public enum Status {
    UNCHANGED,
    APPLIED,
    SUPERSEDED
  }

  public static String formatOutcomeTarget(String outcomeId) {
    return "outcome " + outcomeId;
  }

  public long getLastRevision() {
    return lastRevision;
  }

  public Status getStatus(Request request) {
    Change last = changes.get(request.target());
    if ((last == null ? evictedRevision : last.revision()) <= request.revision()) {
      return Status.UNCHANGED;
    }
    return last != null && last.actionHash() == request.actionHash()
        ? Status.APPLIED
        : Status.SUPERSEDED;
  }

  boolean hasTarget(String target) {
    return changes.containsKey(target);
  }

  void recordChange(Request request, Instant at) {
    lastRevision = Math.max(lastRevision + 1, at.toEpochMilli());
    changes.remove(request.target());
    changes.put(request.target(), new Change(lastRevision, request.actionHash()));
    if (changes.size() > MAX_TARGET_COUNT) {
      Iterator<Change> oldest = changes.values().iterator();
      evictedRevision = oldest.next().revision();
      oldest.remove();
    }
  }
}
