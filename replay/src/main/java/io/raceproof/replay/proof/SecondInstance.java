package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.stub.RepeatedKeys;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repeats a harmless rerun with the later actor in instances of its own, which have their own
 * {@link InstanceIdentity}. Neither a lock in memory nor one that is named after its instance
 * guards it there. Routing may keep both actors in one instance, so a harm is only a doubt.
 */
record SecondInstance(
    Testbed testbed, StoreSet stores, Function<Candidate, Optional<ReplayPlan>> pairPlanner) {
  private static final String REMEDY =
      "guard the data in the store, under a name that all instances share; if they do, or if routing"
          + " always sends these requests to one instance, delete the report";

  /** Runs nothing unless both actors run in one of {@code replicatedServices}. */
  Optional<Verdict> findDoubt(
      Candidate candidate, List<String> replicatedServices, Function<Candidate, Verdict> rerun) {
    Candidate moved =
        pairPlanner
            .apply(candidate)
            .map(pair -> moveRequest(candidate, pair, replicatedServices))
            .orElse(candidate);
    ReplayPlan pair = pairPlanner.apply(moved).orElse(null);
    Set<Origin> replicas = pair == null ? Set.of() : collectReplicas(pair, replicatedServices);
    if (pair == null || replicas.isEmpty()) {
      return Optional.empty();
    }
    try {
      Optional<RunResult> alone = runActor(pair, 0);
      Set<String> sentNames = assignIdentities(pair, replicas, alone);
      Optional<Verdict> fileDoubt = findSharedFileLock(pair, alone);
      if (fileDoubt.isPresent()) {
        return fileDoubt;
      }
      Optional<Verdict> historyDoubt =
          alone.flatMap(
              earlier ->
                  new ProcessHistory(testbed, stores, pairPlanner).findDoubt(moved, pair, earlier));
      if (historyDoubt.isPresent()) {
        return historyDoubt;
      }
      Verdict verdict = rerun.apply(moved);
      String assumption =
          "The harm is gone in one instance, but production runs several. In two, each with its own "
              + String.join(", ", sentNames.isEmpty() ? Set.of("name") : sentNames)
              + ": ";
      return verdict.dismissesWitness()
          ? Optional.empty()
          : Optional.of(Assumptions.createDoubt(assumption, verdict, REMEDY));
    } finally {
      testbed.overrideSettings(Map.of());
    }
  }

  /** Processes share their files in a sandbox, so a lock on one would guard the rerun. */
  private Optional<Verdict> findSharedFileLock(ReplayPlan pair, Optional<RunResult> earlier) {
    List<String> paths = listLockedFiles(earlier);
    return paths.isEmpty()
        ? Optional.empty()
        : listLockedFiles(runActor(pair, 1)).stream()
            .filter(paths::contains)
            .findFirst()
            .map(
                path ->
                    new Verdict.Inconclusive(
                        "The harm is gone in one instance, but production runs several. Both requests lock or create the file "
                            + path
                            + ", which each instance may have for itself",
                        REMEDY));
  }

  private static List<String> listLockedFiles(Optional<RunResult> result) {
    return result.stream()
        .flatMap(each -> each.sideEffects().stream())
        .filter(effect -> effect.kind() == SideEffect.Kind.FILE_LOCK)
        .map(SideEffect::target)
        .toList();
  }

  /** Returns the names of the varied settings that the new build's commands depend on. */
  private Set<String> assignIdentities(
      ReplayPlan pair, Set<Origin> replicas, Optional<RunResult> alone) {
    String newCommands = describeCommands(pair, alone);
    Function<Origin, InstanceIdentity> identities =
        replica -> new InstanceIdentity(testbed.listSettings(replica.service()));
    String recordedCommands = describeCommands(pair, pair.recording().streamEvents().toList());

    Map<Origin, Map<String, String>> sent = new HashMap<>();
    replicas.forEach(
        replica ->
            sent.put(
                replica,
                identities.apply(replica).varySentSettings(newCommands, recordedCommands)));
    Runnable assignment =
        () -> {
          Map<Origin, Map<String, String>> overrides = new HashMap<>();
          for (Origin replica : replicas) {
            Map<String, String> settings = identities.apply(replica).varyNamedSettings();
            settings.putAll(sent.getOrDefault(replica, Map.of()));
            overrides.put(replica, settings);
          }
          testbed.overrideSettings(overrides);
        };
    assignment.run();
    if (sent.values().stream().anyMatch(settings -> !settings.isEmpty())) {
      // A flag's value may equal a word of a command by chance, and then does not carry over.
      String replicaCommands = describeCommands(pair, runActor(pair, 1));
      sent.values()
          .forEach(
              settings ->
                  settings
                      .values()
                      .removeIf(value -> !InstanceIdentity.containsValue(replicaCommands, value)));
      assignment.run();
    }
    for (Origin replica : alone.isPresent() ? replicas : Set.<Origin>of()) {
      InstanceIdentity identity = identities.apply(replica);
      Map<String, String> contained = sent.getOrDefault(replica, Map.of());
      Consumer<List<String>> variation =
          names -> {
            Map<String, String> settings = new HashMap<>(contained);
            settings.putAll(identity.varySettings(names));
            sent.put(replica, settings);
            assignment.run();
          };
      List<String> names = new ArrayList<>(identity.listPossibleIdentifiers());
      names.removeAll(contained.keySet());
      names.removeAll(identity.varyNamedSettings().keySet());
      variation.accept(
          new DigestedSettings(
                  pair,
                  varied -> {
                    variation.accept(varied);
                    return runActor(pair, 1);
                  })
              .selectNames(names, alone.orElseThrow()));
    }
    return sent.values().stream()
        .flatMap(settings -> settings.keySet().stream())
        .collect(Collectors.toSet());
  }

  /** Runs {@code actor} alone. Returns empty if its process does not start. */
  private Optional<RunResult> runActor(ReplayPlan pair, int actor) {
    try {
      RunContext context = RunContext.start(testbed, stores, pair, /* recordedBuild= */ false);
      return Runner.executeProbe(
          context.withSeed(context.seed()), ProcessReuse.WARM, List.of(actor));
    } catch (SandboxException failedStart) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describeCommands(ReplayPlan pair, Optional<RunResult> result) {
    return describeCommands(
        pair, result.stream().flatMap(each -> each.run().streamEvents()).toList());
  }

  /** Includes the idempotency keys of calls, without their addresses. */
  private static String describeCommands(ReplayPlan pair, List<Event> events) {
    Stream<String> keys =
        new RepeatedKeys(pair.declarations())
            .collectKeys(events.stream()).stream().map(key -> key.split(" ", 3)[2]);
    Stream<String> commands =
        events.stream()
            .filter(event -> event.kind() == EventKind.COMMAND)
            .flatMap(
                command ->
                    StoreDrivers.findDriver(command.operation().protocol()).stream()
                        .map(driver -> driver.describeOperation(command)));
    return Stream.concat(commands, keys).collect(Collectors.joining("\n"));
  }

  /** Collects the later actor's own processes of the services that also serve the earlier one. */
  private static Set<Origin> collectReplicas(ReplayPlan pair, List<String> replicatedServices) {
    Set<Origin> earlier = collectOrigins(pair, 0, replicatedServices);
    return collectOrigins(pair, 1, earlier.stream().map(Origin::service).toList()).stream()
        .filter(origin -> !earlier.contains(origin))
        .collect(Collectors.toSet());
  }

  private static Set<Origin> collectOrigins(ReplayPlan pair, int actor, List<String> services) {
    return pair.eventsByActor().get(actor).stream()
        .filter(pair.liveSet()::contains)
        .map(Event::origin)
        .filter(origin -> services.contains(origin.service()))
        .collect(Collectors.toSet());
  }

  /** Only a request can move, because a delivery keeps its consumer. */
  private static Candidate moveRequest(
      Candidate candidate, ReplayPlan pair, List<String> replicatedServices) {
    List<Event> roots = pair.actors().roots();
    if (roots.size() != 2 || !roots.stream().allMatch(Events::isHttpExchange)) {
      return candidate;
    }
    Set<Origin> shared = collectOrigins(pair, 0, replicatedServices);
    Trace later = pair.recording().getTrace(roots.get(1).position().traceId());
    Trace moved =
        new Trace(
            later.traceId(),
            later.events().stream()
                .map(
                    event ->
                        shared.contains(event.origin())
                            ? event.withOrigin(createReplica(event.origin()))
                            : event)
                .toList());
    return moved.equals(later)
        ? candidate
        : candidate.withTraces(
            candidate.traces().stream()
                .map(trace -> trace.traceId() == moved.traceId() ? moved : trace)
                .toList());
  }

  private static Origin createReplica(Origin origin) {
    return new Origin(
        ~origin.emitterId(),
        origin.service(),
        origin.instanceId() + "-replica",
        origin.buildDigest());
  }
}
