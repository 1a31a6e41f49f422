package io.raceproof.replay.worker;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.worker.RacedKey.Write;
import io.raceproof.stores.api.NumberChange;
import io.raceproof.stores.api.StoreDrivers;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;

/** Compares a race's amounts with those of a write whose values the store did not return. */
final class NumberChanges {
  private NumberChanges() {}

  /**
   * Returns false only if the known amounts show that {@code write} takes back none of the race's.
   */
  static boolean mayReverse(Event event, Access write, RacedKey raced) {
    List<NumberChange> racedChanges =
        raced.writes().stream().flatMap(each -> listChanges(each).stream()).toList();
    List<NumberChange> changes = listCommandChanges(event, write);
    return changes.isEmpty()
        || changes.stream().anyMatch(change -> mayReverse(change, racedChanges));
  }

  /** A change of another field may offset the race too, as returned units offset sold ones. */
  private static boolean mayReverse(NumberChange change, List<NumberChange> racedChanges) {
    List<NumberChange> fieldChanges =
        racedChanges.stream().filter(other -> other.field().equals(change.field())).toList();
    return fieldChanges.isEmpty() || fieldChanges.stream().anyMatch(change::mayCancel);
  }

  private static List<NumberChange> listChanges(Write write) {
    OptionalLong delta = write.findDelta();
    return delta.isPresent()
        ? List.of(
            new NumberChange(
                write.access().resource().field(), BigDecimal.valueOf(delta.getAsLong())))
        : listCommandChanges(write.event(), write.access());
  }

  private static List<NumberChange> listCommandChanges(Event event, Access write) {
    return StoreDrivers.findStoreDriver(event.operation().protocol())
        .map(driver -> driver.listNumberChanges(event, write.resource()))
        .orElse(List.of());
  }
}
