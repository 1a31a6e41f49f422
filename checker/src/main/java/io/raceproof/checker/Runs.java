package io.raceproof.checker;

import io.raceproof.payload.Document;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The runs of a certificate, and what the statements of the proofs read from them. */
record Runs(Certificate certificate) {
  List<Integer> listActors() {
    return certificate.suspect().actorOrder();
  }

  /** Lists the references in which all actors ran, and in the issue order if there is one. */
  List<Run> listFullReferences() {
    return certificate.references().stream()
        .filter(run -> run.actorOrder().containsAll(listActors()))
        .filter(run -> followsIssueOrder(run.actorOrder()))
        .toList();
  }

  boolean followsIssueOrder(List<Integer> order) {
    return order.stream()
        .filter(certificate.issueOrder()::contains)
        .toList()
        .equals(certificate.issueOrder());
  }

  /** Returns the shortest reference that ends with {@code actor}. */
  Optional<Run> findSoloRun(int actor) {
    return certificate.references().stream()
        .filter(run -> run.actorOrder().get(run.actorOrder().size() - 1) == actor)
        .min(Comparator.comparingInt(run -> run.actorOrder().size()));
  }

  /** Returns the run of no actor. */
  Run getSeedRun() {
    return new Run(List.of(), List.of(), certificate.seed());
  }

  static Stream<Event> streamEvents(Run run, int actor) {
    return run.steps().stream().filter(step -> step.actorIndex() == actor).map(RunStep::event);
  }

  /** Streams the requests, deliveries and job runs that the replay started for {@code actor}. */
  static Stream<Event> streamRoots(Run run, int actor) {
    return streamEvents(run, actor).filter(Production::isRoot);
  }

  static boolean hasFailedRequest(Run run, int actor) {
    return streamRoots(run, actor)
        .flatMap(root -> Steps.findStatus(root).stream())
        .anyMatch(status -> status >= 400);
  }

  /** Counts the refusals with status 429 or a {@code Retry-After} header, which are temporary. */
  static long countTemporaryRefusals(Stream<Event> events) {
    return events
        .filter(event -> event.kind() == EventKind.ENTRY)
        .filter(entry -> Steps.findStatus(entry).filter(status -> status >= 400).isPresent())
        .map(entry -> RecordedResponse.decode(entry.operation().response()))
        .filter(
            response ->
                response.status() == 429
                    || HttpHeader.findValue(response.headers(), "retry-after").isPresent())
        .count();
  }

  /** Whether {@code event} writes, calls or publishes. */
  static boolean isAction(Event event) {
    return event.kind() == EventKind.CALL
        || (event.kind() == EventKind.COMMAND
            && (Steps.hasAccess(event, AccessType::isWrite) || !event.messages().isEmpty()));
  }

  /** Streams the contents that {@code subject} has at the end of {@code run}. */
  Stream<Document> streamContents(Certificate.Difference subject, Run run) {
    List<Projection.Item> items =
        new Projection(subject, certificate.declarations()).listItems(run);
    boolean exact = items.stream().anyMatch(item -> item.name().equals(subject.name()));
    return items.stream()
        .filter(item -> !exact || item.name().equals(subject.name()))
        .map(Projection.Item::content);
  }

  /** Returns the number in the cell {@code subject}, which is 0 while the cell is absent. */
  Optional<BigDecimal> findNumber(Certificate.Difference subject, Run run) {
    List<Document> contents = streamContents(subject, run).toList();
    return contents.isEmpty()
        ? Optional.of(BigDecimal.ZERO)
        : Optional.of(contents.get(0))
            .filter(unused -> contents.size() == 1)
            .flatMap(Runs::parseNumber);
  }

  /** Returns what {@code actor} adds to the cell {@code subject} when it runs alone. */
  Optional<BigDecimal> findSoloChange(Certificate.Difference subject, int actor) {
    return findSoloRun(actor)
        .flatMap(run -> findNumber(subject, run))
        .flatMap(after -> findNumber(subject, getSeedRun()).map(after::subtract));
  }

  static Optional<BigDecimal> parseNumber(Document document) {
    return document instanceof Document.Text value && value.text().matches("-?\\d+(\\.\\d+)?")
        ? Optional.of(new BigDecimal(value.text()))
        : Optional.empty();
  }

  /** Lists the arguments of the accepted calls of {@code run} to the effect {@code name}. */
  List<Document> listAcceptedCalls(String name, Run run) {
    Certificate.Difference route =
        new Certificate.Difference(Certificate.Difference.Kind.EFFECT, name, "");
    return new Projection(route, certificate.declarations())
        .listItems(selectAcceptedEffects(run)).stream().map(Projection.Item::content).toList();
  }

  /** Whether two runs differ in a response or in an accepted call to a declared effect. */
  boolean haveDifferentOutputs(Run first, Run second) {
    return !listResponses(first).equals(listResponses(second))
        || haveDifferentEffects(first, second);
  }

  boolean haveDifferentEffects(Run first, Run second) {
    return !listAcceptedEffects(first).equals(listAcceptedEffects(second));
  }

  private static List<List<Object>> listResponses(Run run) {
    return run.streamEvents().filter(Production::isRoot).map(Steps::describeAnswer).toList();
  }

  private List<List<Document>> listAcceptedEffects(Run run) {
    return selectAcceptedEffects(run)
        .streamEvents()
        .map(Steps::describeCall)
        .sorted()
        .map(name -> listAcceptedCalls(name, run))
        .toList();
  }

  private Run selectAcceptedEffects(Run run) {
    return new Run(
        run.actorOrder(),
        run.steps().stream().filter(this::isAcceptedEffect).toList(),
        run.finalState());
  }

  /**
   * A third party that is declared to accept repeats performs a call whose caller stops waiting.
   */
  private boolean isAcceptedEffect(RunStep step) {
    Event call = step.event();
    return Steps.findEffect(step, certificate.declarations())
        .filter(
            effect ->
                Steps.findStatus(call)
                    .map(status -> status / 100 == 2 || status == 303)
                    .orElse(
                        effect.repeatable()
                            && call.operation().completion() == Completion.TIMED_OUT))
        .isPresent();
  }

  /**
   * Collects the site of each of the actions among {@code events}, with each key that it writes.
   */
  static Set<String> collectActions(Stream<Event> events) {
    return events
        .filter(Runs::isAction)
        .flatMap(
            event ->
                Stream.concat(
                        Stream.of(""),
                        Steps.streamResources(event, AccessType::isWrite)
                            .map(resource -> NoiseMask.generalizeName(resource.key())))
                    .map(key -> event.site().id() + " " + key))
        .collect(Collectors.toSet());
  }
}
