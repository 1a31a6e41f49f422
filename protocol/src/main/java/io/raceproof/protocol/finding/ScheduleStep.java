package io.raceproof.protocol.finding;

import io.raceproof.protocol.event.Site;
import java.util.List;

/**
 * One step of a proven schedule.
 *
 * @param actorIndex index into {@link Proof#actors()}
 * @param stepKey identifies the operation across runs, by call path and occurrence
 * @param operation the operation as shown to a reader, such as {@code GET stock:7}
 * @param storeValues the contested keys' values after the step
 */
public record ScheduleStep(
    int actorIndex,
    String stepKey,
    Site site,
    String operation,
    String result,
    Mark mark,
    List<Outcome.StoreValue> storeValues) {
  /** The step's part in the harm. */
  public enum Mark {
    NONE,
    STALE_READ,
    LOST_WRITE,
    HARMFUL_WRITE,
    DUPLICATE_EFFECT,
    OUT_OF_ORDER
  }
}
