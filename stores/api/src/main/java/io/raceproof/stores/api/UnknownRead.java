package io.raceproof.stores.api;

import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Resource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command of a sandbox run whose result depended on state that the recording does not reveal.
 *
 * @param incidental whether the run is still one that production could perform: the result is the
 *     by-product of a write to a key that is not yet created, or the recording made the same query
 *     and its matches are in the seed
 * @param reason a sentence for an inconclusive verdict
 * @param remedy the action that would make the state known
 * @param placeholders all unknown cells that the command read; empty if no experiment can show that
 *     they decide nothing
 * @param rowKey the key under which agents record accesses to the unknown row, whose recordings by
 *     any process may reveal it; empty if there is none
 * @param mayBeNew whether a fix may have introduced the state. False for the cells of a recorded
 *     row, because a schema does not show which columns production has filled.
 * @param sample what a rerun may try in place of the unknown state
 * @param concurrentWrite if not null, the state is known, but not what {@code command} does if the
 *     server runs it during this earlier command
 */
public record UnknownRead(
    EventId command,
    Resource resource,
    boolean incidental,
    String reason,
    String remedy,
    List<Placeholder> placeholders,
    String rowKey,
    boolean mayBeNew,
    StateSample sample,
    @Nullable EventId concurrentWrite) {
  public UnknownRead(
      EventId command,
      Resource resource,
      boolean incidental,
      String reason,
      String remedy,
      List<Placeholder> placeholders,
      String rowKey,
      boolean mayBeNew,
      StateSample sample) {
    this(
        command,
        resource,
        incidental,
        reason,
        remedy,
        placeholders,
        rowKey,
        mayBeNew,
        sample,
        null);
  }

  public UnknownRead(
      EventId command,
      Resource resource,
      boolean incidental,
      String reason,
      String remedy,
      List<Placeholder> placeholders) {
    this(
        command,
        resource,
        incidental,
        reason,
        remedy,
        placeholders,
        "",
        /* mayBeNew= */ true,
        new StateSample(null, placeholders));
  }

  public UnknownRead(
      EventId command, Resource resource, boolean incidental, String reason, String remedy) {
    this(command, resource, incidental, reason, remedy, List.of());
  }
}
