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

  private static final String OUTCOME_PREFIX = "outcome ";

  private final Map<String, Change> changes = new LinkedHashMap<>();
  private long lastRevision;

  /** Any target without an entry may have changed up to this revision. */
  private long evictedRevision;

  /** {@code foreignMillis} is the time of a merged change in its own history, and otherwise 0. */
  private record Change(long revision, long actionHash, long foreignMillis) {}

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
    return OUTCOME_PREFIX + outcomeId;
  }

  /** Returns the time of the last command on each outcome id, in the history that received it. */
  Map<String, Instant> getOutcomeChangeTimes() {
    Map<String, Instant> times = new LinkedHashMap<>();
    changes.forEach(
        (target, change) -> {
          if (target.startsWith(OUTCOME_PREFIX)) {
            times.put(
                target.substring(OUTCOME_PREFIX.length()),
                Instant.ofEpochMilli(
                    change.foreignMillis() == 0 ? change.revision() : change.foreignMillis()));
          }
        });
    return times;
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

  /** Whether the last change of {@code target} was merged, and precedes {@code at}. */
  boolean hasMergedChangeBefore(String target, Instant at) {
    Change last = changes.get(target);
    return last != null && last.foreignMillis() != 0 && last.foreignMillis() < at.toEpochMilli();
  }

  void recordChange(Request request, Instant at) {
    addChange(request.target(), request.actionHash(), at, /* foreignMillis= */ 0);
  }

  /** Records a change that another history made at {@code at}. */
  void recordMergedChange(String target, Instant at) {
    addChange(target, /* actionHash= */ 0, at, at.toEpochMilli());
  }

  private void addChange(String target, long actionHash, Instant at, long foreignMillis) {
    lastRevision = Math.max(lastRevision + 1, at.toEpochMilli());
    changes.remove(target);
    changes.put(target, new Change(lastRevision, actionHash, foreignMillis));
    if (changes.size() > MAX_TARGET_COUNT) {
      Iterator<Change> oldest = changes.values().iterator();
      evictedRevision = oldest.next().revision();
      oldest.remove();
    }
  }
}
