package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies a schedule's {@link Contention} until another actor has performed an operation. Each
 * competing write is undone after the attempt, so the run can be compared with the serial orders.
 * Not thread-safe.
 */
final class ConflictInjector {
  private final Schedule schedule;
  private final RunLog log;
  private final StoreSet stores;
  private @Nullable StoreState previousState;

  ConflictInjector(Schedule schedule, RunLog log, StoreSet stores) {
    this.schedule = schedule;
    this.log = log;
    this.stores = stores;
  }

  /** Whether the attempts of {@code actor} fail although the log shows no conflicting write. */
  boolean isContended(int actor) {
    Contention contention = schedule.contention();
    return contention != null
        && contention.actor() == actor
        && log.countOperations(actor) < Contention.MAX_OPERATION_COUNT
        && log.listOperations().stream()
            .allMatch(
                step ->
                    step.actorIndex() == actor
                        ? contention.knownSites().contains(step.event().site())
                        : step.actorIndex() == RunStep.SHARED_ACTOR);
  }

  void prepareCommand(Event command) throws IOException {
    Contention contention = schedule.contention();
    if (contention != null
        && command.site().equals(contention.attemptSite())
        && isContended(log.findActor(command))) {
      previousState = stores.snapshotState();
      for (StoreState.Entry entry : contention.competingEntries()) {
        stores.replaceEntry(entry);
      }
    }
  }

  void restoreEntries() throws IOException {
    StoreState previous = previousState;
    if (previous == null) {
      return;
    }
    previousState = null;
    for (StoreState.Entry entry :
        Objects.requireNonNull(schedule.contention()).competingEntries()) {
      Optional<StoreState.Entry> original =
          previous.entries().stream().filter(other -> other.key().equals(entry.key())).findFirst();
      if (original.isPresent()) {
        stores.replaceEntry(original.get());
      } else {
        stores.deleteEntry(entry.key());
      }
    }
  }
}
