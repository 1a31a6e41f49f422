package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.experiment.Substitution;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.stub.RepeatedKeys;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Tests whether an idempotency key depends on what its process has served before, as one with a
 * number from a counter in memory does. Two fresh instances count alike, and two deployed ones do
 * not.
 */
record ProcessHistory(
    Testbed testbed, StoreSet stores, Function<Candidate, Optional<ReplayPlan>> pairPlanner) {
  static final String REMEDY = "derive the idempotency key from the request and stored data alone";

  /** Runs nothing unless {@code earlier}, the first actor's solo run, sends such a key. */
  Optional<Verdict> findDoubt(Candidate candidate, ReplayPlan pair, RunResult earlier) {
    Set<String> keys = collectKeys(pair, earlier);
    try {
      if (keys.isEmpty() || !runLaterActor(pair).equals(keys)) {
        return Optional.empty();
      }
      testbed.restartProcesses();
      runOtherEntity(candidate, pair);
      Set<String> laterKeys = runLaterActor(pair);
      return laterKeys.isEmpty() || laterKeys.equals(keys)
          ? Optional.empty()
          : Optional.of(
              new Verdict.Inconclusive(
                  "The harm is gone in one instance, but production runs several. An idempotency key changes once its process has served another request, so two instances would send different ones",
                  REMEDY));
    } catch (SandboxException failedStart) {
      return Optional.of(failedStart.toVerdict());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs the later actor with other ids in place of those of the contested key. */
  private void runOtherEntity(Candidate candidate, ReplayPlan pair) throws IOException {
    Set<String> ids = Tokens.collectWords(pair.contested().key());
    ids.removeAll(Tokens.collectWords(StoreDrivers.getPattern(pair.contested())));
    Substitution otherIds =
        new Substitution(
            ids.stream().collect(Collectors.toMap(id -> id, InstanceIdentity::varyValue)));
    Event root = pair.actors().roots().get(1);
    List<Trace> traces =
        candidate.traces().stream()
            .map(
                trace ->
                    new Trace(
                        trace.traceId(),
                        trace.events().stream()
                            .map(event -> event.equals(root) ? otherIds.applyTo(event) : event)
                            .toList()))
            .toList();
    ReplayPlan other = pairPlanner.apply(candidate.withTraces(traces)).orElse(pair);
    RunContext context = RunContext.start(testbed, stores, other, /* recordedBuild= */ false);
    context.seed().resetStores();
    List<StoreState.Entry> entries = stores.snapshotState().entries();
    EditedSeed seed =
        new EditedSeed(
            context.seed(),
            /* reportsUnknownReads= */ false,
            () -> {
              for (StoreState.Entry entry : entries) {
                stores.replaceEntry(otherIds.applyTo(entry));
              }
            });
    var unused = Runner.executeProbe(context.withSeed(seed), ProcessReuse.WARM, List.of(1));
  }

  private Set<String> runLaterActor(ReplayPlan pair) throws IOException {
    RunContext context = RunContext.start(testbed, stores, pair, /* recordedBuild= */ false);
    return Runner.executeProbe(context.withSeed(context.seed()), ProcessReuse.WARM, List.of(1))
        .map(result -> collectKeys(pair, result))
        .orElse(Set.of());
  }

  private static Set<String> collectKeys(ReplayPlan pair, RunResult result) {
    return new RepeatedKeys(pair.declarations()).collectKeys(result.run().streamEvents());
  }
}
