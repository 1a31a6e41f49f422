package io.raceproof.checker;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requires each actor to have taken the suspect run's path in production, from the same values. A
 * constraint, a refusal or a compensation that the sandbox lacks makes production take another.
 */
record PathWitness(Production production, Certificate certificate, RecordedRun recorded) {
  /** Returns the first difference between production's record and the suspect run, if any. */
  Optional<String> findGap() {
    return Stream.of(
            streamUnrecordedSteps(),
            streamOmittedActions(),
            streamOmittedRedeliveries(),
            streamAssumedValues())
        .flatMap(Function.identity())
        .findFirst();
  }

  /** Each write of a blamed key, declared effect and response must have ended as recorded. */
  private Stream<String> streamUnrecordedSteps() {
    Set<String> blamedKeys = Steps.collectBlamedKeys(certificate);
    return IntStream.range(0, getSteps().size())
        .filter(index -> certificate.marks().containsKey(index) || isOutcome(index, blamedKeys))
        .filter(index -> !isRepeatedRequest(getSteps().get(index).event()))
        .boxed()
        .flatMap(index -> findDifference(index).stream());
  }

  /** A replay may send a recorded request once more at the end, to see what it then finds. */
  private boolean isRepeatedRequest(Event event) {
    long traceId = Production.getTraceId(event);
    return production.findRoot(traceId).isEmpty()
        && new Production(certificate.suspect().streamEvents().toList())
            .findRoot(traceId)
            .filter(root -> root.messages().isEmpty())
            .isPresent();
  }

  private boolean isOutcome(int index, Set<String> blamedKeys) {
    RunStep step = getSteps().get(index);
    return Steps.findStatus(step.event()).isPresent()
        ? step.execution() == RunStep.Execution.INJECTED
            || Steps.findEffect(step, certificate.declarations()).isPresent()
        : Steps.streamResources(step.event(), AccessType::isWrite)
            .anyMatch(resource -> blamedKeys.contains(resource.key()));
  }

  private Optional<String> findDifference(int index) {
    RunStep step = getSteps().get(index);
    Optional<Event> counterpart = recorded.findCounterpart(index);
    if (counterpart.isEmpty()) {
      return Optional.of("production did not perform " + Steps.describeStep(step));
    }
    String expected = describeEnd(step.event());
    String actual = describeEnd(counterpart.get());
    return actual.equals(expected)
        ? Optional.empty()
        : Optional.of(
            "%s ended with %s in production, but with %s in the replay"
                .formatted(Steps.describeStep(step), actual, expected));
  }

  private static String describeEnd(Event event) {
    return Steps.findStatus(event)
        .map(status -> "status " + status)
        .orElse(Steps.hasAccess(event, AccessType::isWrite) ? "a write" : "no write");
  }

  /** A write, call or publish that only production's actor made may have offset the harm. */
  private Stream<String> streamOmittedActions() {
    Set<String> blamedKeys = Steps.collectBlamedKeys(certificate);
    List<Event> replayed = certificate.suspect().streamEvents().toList();
    return production.selectTraces(certificate.suspect()).events().stream()
        .filter(Runs::isAction)
        .filter(
            action ->
                action.kind() != EventKind.CALL
                    || !Steps.decodeRequest(action).method().equals("GET"))
        .filter(action -> replayed.stream().noneMatch(event -> Steps.haveSameSite(event, action)))
        .filter(
            action ->
                Steps.streamResources(action, AccessType::isWrite)
                        .anyMatch(resource -> blamedKeys.contains(resource.key()))
                    || !recorded.isSavedFill(action))
        .filter(
            action ->
                production.findEnclosingEntry(action).stream()
                    .anyMatch(
                        entry ->
                            replayed.stream().anyMatch(event -> Steps.haveSameSite(event, entry))))
        .map(action -> "only production performed " + Steps.describeEvent(action));
  }

  /** A broker delivers a message again after a crash or a rebalance, which no sandbox has. */
  private Stream<String> streamOmittedRedeliveries() {
    Set<String> blamedKeys = Steps.collectBlamedKeys(certificate);
    Production replayed = production.selectTraces(certificate.suspect());
    return replayed.events().stream()
        .filter(Production::isRoot)
        .flatMap(delivery -> production.listRedeliveries(delivery).stream())
        .map(Production::getTraceId)
        .filter(traceId -> replayed.findRoot(traceId).isEmpty())
        .flatMap(production::streamTrace)
        .filter(
            event ->
                Steps.streamResources(event, AccessType::isWrite)
                    .anyMatch(resource -> blamedKeys.contains(resource.key())))
        .map(
            write ->
                "production delivered a message again, and then performed "
                    + Steps.describeEvent(write));
  }

  /** On a busy key the actors read different values, so the run can start from only one's. */
  private Stream<String> streamAssumedValues() {
    return certificate.marks().keySet().stream()
        .sorted()
        .filter(index -> certificate.marks().get(index) == ScheduleStep.Mark.STALE_READ)
        .filter(this::readsSeed)
        .map(getSteps()::get)
        .filter(
            read ->
                Steps.streamResources(read.event(), AccessType::isRead)
                    .noneMatch(this::isReadAsRecorded))
        .map(read -> Steps.describeStep(read) + " had another result in production");
  }

  private boolean readsSeed(int index) {
    return Steps.streamResources(getSteps().get(index).event(), AccessType.READ::equals)
        .anyMatch(
            resource ->
                getSteps().subList(0, index).stream()
                    .noneMatch(
                        step ->
                            Steps.hasAccess(
                                step.event(), AccessType::isWrite, resource.withoutField())));
  }

  private boolean isReadAsRecorded(Resource resource) {
    return IntStream.range(0, getSteps().size())
        .filter(
            index -> Steps.hasAccess(getSteps().get(index).event(), AccessType::isRead, resource))
        .anyMatch(recorded::hasRecordedResult);
  }

  private List<RunStep> getSteps() {
    return certificate.suspect().steps();
  }
}
