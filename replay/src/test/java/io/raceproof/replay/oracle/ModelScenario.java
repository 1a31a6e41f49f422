package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.replay.run.Experiment;
import io.raceproof.replay.run.Probes;
import io.raceproof.replay.run.Repetition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Model requests on a seeded store, and the harm that some interleaving of them must show. */
final class ModelScenario {
  private final String name;
  private final Harm expectedHarm;
  private final Map<String, String> seed = new LinkedHashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private final List<ResourceDeclaration> resources = new ArrayList<>();
  private final List<Invariant> invariants = new ArrayList<>();
  private final List<PatternUsage> usages = new ArrayList<>();
  private boolean ordered;
  private List<Integer> firstSteps = List.of();

  private ModelScenario(String name, Harm expectedHarm) {
    this.name = name;
    this.expectedHarm = expectedHarm;
  }

  static ModelScenario createBug(String name, Harm expectedHarm) {
    return new ModelScenario(name, expectedHarm);
  }

  /** Creates a scenario that must never be reported. */
  static ModelScenario createTwin(String name) {
    return new ModelScenario(name, null);
  }

  Optional<Harm> getExpectedHarm() {
    return Optional.ofNullable(expectedHarm);
  }

  ModelScenario withValue(String key, Object value) {
    seed.put(key, value.toString());
    return this;
  }

  ModelScenario withRequest(String uri, Function<ModelClient, String> handler) {
    requests.add(new Request(uri, handler));
    return this;
  }

  /** Adds one request for each argument, which ends its URI. */
  ModelScenario withRequests(
      String uriPrefix, List<String> arguments, BiFunction<ModelClient, String, String> handler) {
    for (String argument : arguments) {
      requests.add(new Request(uriPrefix + argument, client -> handler.apply(client, argument)));
    }
    return this;
  }

  /** Starts every interleaving with {@code stepCount} steps of the first request. */
  ModelScenario withFirstSteps(int stepCount) {
    firstSteps = Collections.nCopies(stepCount, 0);
    return this;
  }

  ModelScenario withIssueOrder() {
    ordered = true;
    return this;
  }

  ModelScenario withResource(String keys, ResourceDeclaration.Kind kind) {
    resources.add(new ResourceDeclaration(new Glob(keys), kind));
    return this;
  }

  ModelScenario withInvariant(String keys, String expression) {
    invariants.add(new Invariant("declared", new Glob(keys), expression));
    return this;
  }

  /** States that the rest of the fleet reads, consumes and rewrites {@code key}. */
  ModelScenario withFleetUsage(String key) {
    usages.add(new PatternUsage(KeyPattern.hashPattern(key), true, true, true));
    return this;
  }

  /** Judges every interleaving of the requests' commands. */
  List<Judgment> judgeAllInterleavings() {
    List<Dependency> dependencies =
        Stream.of("*/charges", "*/transfers")
            .map(
                address ->
                    new Dependency(
                        new Glob("POST"),
                        new Glob(address),
                        Dependency.Kind.EFFECT,
                        Dependency.IdempotencyKey.DEFAULT,
                        address.equals("*/charges")))
            .toList();
    HarmOracle oracle = new HarmOracle(new Declarations(dependencies, resources, invariants));
    List<Integer> actors = IntStream.range(0, requests.size()).boxed().toList();
    List<Run> references =
        streamOrders(List.of(), actors)
            .map(order -> execute(order, List.of(), new ArrayList<>(), false))
            .toList();
    List<Run> soloRuns = references.stream().filter(run -> run.actorOrder().size() == 1).toList();
    List<Run> serialRuns = references.stream().filter(run -> run.actorOrder().size() > 1).toList();
    List<Repetition> repetitions =
        references.stream().map(run -> repeatRun(run, List.of())).toList();
    List<Judgment> judgments = new ArrayList<>();
    List<List<Integer>> prefixes = new ArrayList<>(List.of(firstSteps));
    while (!prefixes.isEmpty()) {
      List<Integer> prefix = prefixes.remove(prefixes.size() - 1);
      Run suspect = execute(actors, prefix, prefixes, false);
      List<Repetition> allRepetitions =
          Stream.concat(repetitions.stream(), Stream.of(repeatRun(suspect, prefix))).toList();
      Function<List<Run>, Experiment> experiments =
          quantityRuns ->
              new Experiment(
                  references.get(0).finalState(),
                  soloRuns,
                  serialRuns,
                  ordered ? actors : List.of(),
                  suspect,
                  usages,
                  new Probes(List.of(), allRepetitions, quantityRuns));
      judgments.add(
          oracle.judge(
              experiments.apply(
                  oracle.listQuantityProbes(experiments.apply(List.of())).stream()
                      .map(entry -> executeWithEntry(actors, entry))
                      .toList())));
    }
    return judgments;
  }

  private Run executeWithEntry(List<Integer> actors, StoreState.Entry entry) {
    ModelScenario altered = createTwin(name);
    altered.requests.addAll(requests);
    altered.seed.putAll(seed);
    for (StoredValue.Element element : entry.value().elements()) {
      altered.withValue(
          entry.key().key() + (element.name().isEmpty() ? "" : "#" + element.name().toUtf8()),
          element.value().toUtf8());
    }
    return altered.execute(actors, List.of(), new ArrayList<>(), false);
  }

  private Repetition repeatRun(Run original, List<Integer> prefix) {
    return new Repetition(
        original, execute(original.actorOrder(), prefix, new ArrayList<>(), true), false);
  }

  private static Stream<List<Integer>> streamOrders(List<Integer> prefix, List<Integer> actors) {
    return Stream.concat(
        Stream.of(prefix),
        actors.stream()
            .filter(actor -> !prefix.contains(actor))
            .flatMap(actor -> streamOrders(appendActor(prefix, actor), actors)));
  }

  /**
   * Follows {@code prefix}, then runs serially, adding each choice not taken to {@code
   * alternatives}.
   */
  private Run execute(
      List<Integer> order,
      List<Integer> prefix,
      List<List<Integer>> alternatives,
      boolean perturbed) {
    ModelStore store = new ModelStore();
    seed.forEach(
        (key, value) -> {
          if (key.endsWith("[]")) {
            store.appendValue(key.replace("[]", ""), value);
          } else {
            store.putValue(key, value);
          }
        });
    List<RunStep> steps = new ArrayList<>();
    List<ModelClient> clients =
        IntStream.range(0, requests.size())
            .mapToObj(actor -> new ModelClient(actor, requests.get(actor), store, steps, perturbed))
            .toList();
    List<Integer> schedule = new ArrayList<>(prefix);
    prefix.forEach(actor -> clients.get(actor).runStep());
    while (true) {
      List<Integer> runnable =
          order.stream().filter(actor -> !clients.get(actor).isFinished()).toList();
      if (runnable.isEmpty()) {
        return new Run(order, steps, store.takeSnapshot());
      }
      runnable.stream().skip(1).forEach(actor -> alternatives.add(appendActor(schedule, actor)));
      schedule.add(runnable.get(0));
      clients.get(runnable.get(0)).runStep();
    }
  }

  private static List<Integer> appendActor(List<Integer> actors, int actor) {
    return Stream.concat(actors.stream(), Stream.of(actor)).toList();
  }

  @Override
  public String toString() {
    return name;
  }

  /** A POST request, and the handler that returns its response body. The status is always 200. */
  record Request(String uri, Function<ModelClient, String> handler) {}
}
