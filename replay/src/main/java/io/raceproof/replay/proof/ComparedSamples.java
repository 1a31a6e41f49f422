package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.schedule.ComparedValues;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.threshold.DecidingValues;
import io.raceproof.stores.api.Placeholder;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Repeats a harmless rerun with each unrecorded cell at the values that the new build compares it
 * with, since a fix may exempt one tier or one status. A cell that is tested only after another has
 * matched is followed too. Used once.
 */
final class ComparedSamples {
  private static final int MAX_SEARCH_COUNT = 24;
  private static final String REMEDY =
      "check the fix, or give the sandbox production's values in `services.NAME.databases`";

  private final Exploration.Options options;
  private final List<Placeholder> cells;
  private final Set<ComparedValues.Hit> testedHits = new HashSet<>();
  private int searchCount;

  ComparedSamples(Exploration.Options options, List<Placeholder> cells) {
    this.options = options;
    this.cells = cells;
  }

  /** {@code history} holds the harmless runs from the seed of {@code context}. */
  Optional<Verdict> findDoubt(RunContext context, RunHistory history) throws IOException {
    return findDoubt(context, history, "");
  }

  private Optional<Verdict> findDoubt(RunContext context, RunHistory history, String assumptions)
      throws IOException {
    RunResult base =
        history.listReferences(context.plan().actors().size()).stream().findFirst().orElse(null);
    if (base == null) {
      return Optional.empty();
    }
    Set<ComparedValues.Hit> hits = new HashSet<>(base.comparedValues().comparisonsByHit().keySet());
    hits.removeAll(testedHits);
    testedHits.addAll(hits);
    for (Placeholder cell : hits.isEmpty() ? List.<Placeholder>of() : cells) {
      for (String value : listDecidingValues(context, base, hits, cell)) {
        Optional<Verdict> doubt =
            searchFrom(
                assignCell(context, cell, value),
                "%s%s %s %s is %s"
                    .formatted(
                        assumptions,
                        assumptions.isEmpty() ? "If" : " and",
                        cell.cell().key(),
                        cell.cell().field(),
                        value));
        if (doubt.isPresent()) {
          return doubt;
        }
      }
    }
    return Optional.empty();
  }

  /** A filter may refuse some alternatives of {@code cell}, and the code then compares nothing. */
  private List<String> listDecidingValues(
      RunContext context, RunResult base, Set<ComparedValues.Hit> hits, Placeholder cell)
      throws IOException {
    context.seed().resetStores();
    String current = cell.findValue(context.stores().snapshotState()).orElse("null");
    DecidingValues values = new DecidingValues(current, base.comparedValues(), hits);
    for (String alternative : cell.alternatives()) {
      Optional<RunResult> probe =
          alternative.equals(current)
              ? Optional.empty()
              : Runner.executeProbe(
                  assignCell(context, cell, alternative), options.reuse(), base.run().actorOrder());
      if (probe.isPresent() && values.addProbe(alternative, probe.get().comparedValues())) {
        break;
      }
    }
    return values.listValues();
  }

  private Optional<Verdict> searchFrom(RunContext start, String assumptions) throws IOException {
    if (!EditedSeed.canLoad(start.seed())) {
      return Optional.empty();
    }
    if (++searchCount > MAX_SEARCH_COUNT) {
      return Optional.of(
          new Verdict.Inconclusive(
              "The new build compares columns that the recording does not show with more than %d values"
                  .formatted(MAX_SEARCH_COUNT),
              REMEDY));
    }
    Exploration exploration = new Exploration(start, options);
    Verdict verdict = exploration.explore();
    return verdict.dismissesWitness() || exploration.lacksOnlyWork()
        ? findDoubt(start, exploration.getHistory(), assumptions)
        : Optional.of(
            Assumptions.createDoubt(
                assumptions + ", which the recording does not show: ", verdict, REMEDY));
  }

  static RunContext assignCell(RunContext context, Placeholder cell, String value) {
    List<Placeholder> assignment = List.of(new Placeholder(cell.cell(), List.of(value)));
    return context.withExtrapolatedSeed(
        new EditedSeed(
            context.seed(),
            /* reportsUnknownReads= */ false,
            () -> {
              for (StoreState.Entry entry :
                  Placeholder.listReplacements(assignment, context.stores().snapshotState(), 0)) {
                context.stores().replaceEntry(entry);
              }
            }));
  }
}
