package io.raceproof.oracle;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Laboratory;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Performs experiments on model requests. A request's trace id is its index plus 1. */
final class ModelLaboratory implements Laboratory {
  private final Map<String, String> seed;
  private final List<ModelScenario.Request> requests;
  private final List<Integer> actors;
  private final boolean withPages;
  private final Set<Resource> placeholders = new HashSet<>();
  private final List<List<Integer>> interleavings = new ArrayList<>();
  private final Map<Resource, List<Reader>> readers = new HashMap<>();
  private final Map<String, List<Reader>> readersByPattern = new HashMap<>();

  ModelLaboratory(
      Map<String, String> seed, List<ModelScenario.Request> requests, boolean withPages) {
    this.seed = seed;
    this.requests = new ArrayList<>(requests);
    this.withPages = withPages;
    actors = IntStream.range(0, requests.size()).boxed().toList();
  }

  /** Marks the seeded value of {@code name} as invented. */
  void addPlaceholder(String name) {
    placeholders.add(ModelStore.toResource(name));
  }

  Trial createTrial(boolean ordered) {
    return createTrial(ordered, "contested");
  }

  Trial createTrial(boolean ordered, String contestedKey) {
    return new Trial(
        createStore().takeSnapshot(),
        streamOrders(List.of()).skip(1).toList(),
        ordered ? actors : List.of(),
        ModelStore.toResource(contestedKey),
        placeholders);
  }

  List<Subject.Suspect> listInterleavings(List<Integer> firstSteps) {
    interleavings.add(firstSteps);
    for (int index = 0; index < interleavings.size(); index++) {
      runActors(createStore(), actors, interleavings.get(index), Perturbation.NONE, interleavings);
    }
    return IntStream.range(0, interleavings.size()).mapToObj(Subject.Suspect::new).toList();
  }

  @Override
  public Optional<Run> runExperiment(Experiment experiment) {
    try {
      return Optional.of(performExperiment(experiment));
    } catch (ModelClient.MissingReplyException e) {
      return Optional.empty();
    }
  }

  private Run performExperiment(Experiment experiment) {
    ModelStore store = createStore();
    experiment.seedEdits().forEach(store::applyEdit);
    List<Integer> order = actors;
    List<Integer> prefix = List.of();
    if (experiment.subject() instanceof Subject.Serial serial) {
      order = serial.actorOrder();
    } else if (experiment.subject() instanceof Subject.Example) {
      order = List.of();
    } else if (experiment.subject() instanceof Subject.Suspect suspect) {
      prefix = interleavings.get(suspect.index());
    } else if (experiment.subject() instanceof Subject.Counterfactual counterfactual) {
      order =
          actors.stream()
              .sorted(Comparator.comparing(actor -> actor == counterfactual.actor()))
              .toList();
      prefix =
          runExperiment(Experiment.of(counterfactual.suspect())).orElseThrow().steps().stream()
              .limit(counterfactual.stepIndex())
              .filter(step -> ModelClient.startsStep(step.event()))
              .map(RunStep::actorIndex)
              .toList();
    }
    Run run = runActors(store, order, prefix, experiment.perturbation(), new ArrayList<>());
    experiment.finalEdits().forEach(store::applyEdit);
    for (Probe probe : experiment.probes()) {
      run = runProbe(store, probe, experiment.perturbation());
    }
    return run;
  }

  /** Creates a laboratory with one request for each argument, which ends its URI. */
  static ModelLaboratory of(
      Map<String, String> seed,
      String uriPrefix,
      List<String> arguments,
      BiFunction<ModelClient, String, String> handler) {
    return new ModelLaboratory(
        seed,
        arguments.stream()
            .map(
                argument ->
                    new ModelScenario.Request(
                        uriPrefix + argument, client -> handler.apply(client, argument)))
            .toList(),
        false);
  }

  List<Judgment> judgeInterleavings(Declarations declarations) {
    HarmOracle oracle = new HarmOracle(createTrial(false), declarations, this);
    return listInterleavings(List.of()).stream().map(oracle::completeJudgment).toList();
  }

  @Override
  public Set<Branch> findBranches(Experiment experiment) {
    return ModelClient.collectBranches(runExperiment(experiment).orElseThrow());
  }

  @Override
  public List<Reader> findReaders(Resource key) {
    return readers.computeIfAbsent(
        key,
        unused ->
            withPages
                ? List.of(
                    createReader(
                        ModelScenario.PAGE_PREFIX, client -> String.valueOf(client.get(key.key()))))
                : readersByPattern.getOrDefault(getPattern(key), List.of()));
  }

  /** Makes each of {@code handlers} a POST endpoint that reads {@code key}. */
  void setReaders(String key, List<Function<ModelClient, String>> handlers) {
    readers.put(
        ModelStore.toResource(key),
        handlers.stream().map(handler -> createReader("/reader", handler)).toList());
  }

  /** Makes {@code handler} the only reader of {@code key}, as a GET endpoint. */
  void setPage(String key, Function<ModelClient, String> handler) {
    readers.put(
        ModelStore.toResource(key), List.of(createReader(ModelScenario.PAGE_PREFIX, handler)));
  }

  /** Makes {@code handler} the only reader of {@code key}, as a job that runs every second. */
  void setJob(String key, Function<ModelClient, String> handler) {
    readers.put(
        ModelStore.toResource(key),
        List.of(new Reader(createReader("/job", handler).trace(), Duration.ofSeconds(1))));
  }

  private Reader createReader(String uriPrefix, Function<ModelClient, String> handler) {
    requests.add(new ModelScenario.Request(uriPrefix + "/" + requests.size(), handler));
    Run example = runProbe(createStore(), new Probe(requests.size(), Map.of()), Perturbation.NONE);
    return new Reader(
        new Trace(requests.size(), example.steps().stream().map(RunStep::event).toList()), null);
  }

  @Override
  public List<String> findPathParameters() {
    return List.of();
  }

  @Override
  public boolean hasBatchLimit(Event command) {
    return command.operation().request().toUtf8().contains(" LIMIT");
  }

  @Override
  public String getPattern(Resource key) {
    return KeyPattern.inferPattern(key.key());
  }

  private ModelStore createStore() {
    ModelStore store = new ModelStore();
    seed.forEach(
        (key, value) -> {
          if (key.endsWith("[]")) {
            store.appendValue(key.replace("[]", ""), value);
          } else {
            store.putValue(key, value);
          }
        });
    return store;
  }

  private Run runProbe(ModelStore store, Probe probe, Perturbation perturbation) {
    List<RunStep> steps = new ArrayList<>();
    int requestIndex = (int) probe.traceId() - 1;
    ModelClient client =
        new ModelClient(0, requestIndex, requests.get(requestIndex), store, steps, perturbation);
    client.advanceClock(probe.delay().toMillis());
    while (!client.isFinished()) {
      client.runStep();
    }
    return new Run(List.of(0), steps, store.takeSnapshot());
  }

  /**
   * Follows {@code prefix}, then runs serially, adding each choice not taken to {@code
   * alternatives}.
   */
  private Run runActors(
      ModelStore store,
      List<Integer> order,
      List<Integer> prefix,
      Perturbation perturbation,
      List<List<Integer>> alternatives) {
    List<RunStep> steps = new ArrayList<>();
    List<ModelClient> clients =
        actors.stream()
            .map(
                actor ->
                    new ModelClient(actor, actor, requests.get(actor), store, steps, perturbation))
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

  private Stream<List<Integer>> streamOrders(List<Integer> prefix) {
    return Stream.concat(
        Stream.of(prefix),
        actors.stream()
            .filter(actor -> !prefix.contains(actor))
            .flatMap(actor -> streamOrders(appendActor(prefix, actor))));
  }

  private static List<Integer> appendActor(List<Integer> order, int actor) {
    return Stream.concat(order.stream(), Stream.of(actor)).toList();
  }
}
