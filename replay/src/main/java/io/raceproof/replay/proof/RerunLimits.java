package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Repeats a harmless rerun where the new build starts to refuse. A fix of a lost update makes the
 * recorded writes add up, but may leave the check before them stale.
 */
record RerunLimits(RunContext context, Exploration.Options options) {
  Optional<Verdict> findDoubt(List<StoreState> soloStates) throws IOException {
    if (context.plan().actors().size() != 2) {
      return Optional.empty();
    }
    for (Resource cell : listChangedCells(soloStates)) {
      CheckedCounter counter = new CheckedCounter(cell);
      CheckedCounter.Limit limit = counter.findLimit(context).orElse(null);
      if (limit == null) {
        continue;
      }
      Exploration exploration =
          new Exploration(counter.startFrom(context, limit.value()), options.withLimit(limit));
      Verdict verdict = exploration.explore();
      // A number that is no sum, such as the highest bid, refuses one request in every run there.
      if (!verdict.dismissesWitness() && !exploration.lacksOnlyWork()) {
        return Optional.of(verdict);
      }
    }
    return Optional.empty();
  }

  /** Lists the fields of the contested key's entries that each actor changes when it runs alone. */
  private List<Resource> listChangedCells(List<StoreState> soloStates) throws IOException {
    context.seed().resetStores();
    String pattern = StoreDrivers.getPattern(context.plan().contested().withoutField());
    List<Resource> cells = new ArrayList<>();
    for (StoreState.Entry entry : context.stores().snapshotState().entries()) {
      Resource key = entry.key();
      if (!StoreDrivers.getPattern(key).equals(pattern)) {
        continue;
      }
      Set<StoredValue.Element> changed = new LinkedHashSet<>(entry.value().elements());
      for (StoreState state : soloStates) {
        state.findValue(key).ifPresent(value -> value.elements().forEach(changed::remove));
      }
      changed.forEach(
          element -> cells.add(new Resource(key.store(), key.key(), element.name().toUtf8())));
    }
    return cells;
  }
}
