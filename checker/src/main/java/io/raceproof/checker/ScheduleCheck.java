package io.raceproof.checker;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requires the suspect run to keep the orders that production enforces: program order, a publish
 * before its delivery, and an output to the outside before an input that it may have caused.
 */
final class ScheduleCheck {
  private final Production production;
  private final Declarations declarations;
  private final List<RunStep> steps;
  private final Map<Long, Integer> firstIndexByTrace = new TreeMap<>();
  private final List<Crossing> outputs = new ArrayList<>();
  private final List<Crossing> inputs = new ArrayList<>();

  /**
   * Data that left or entered the live services.
   *
   * @param micros the recorded time
   * @param index the step after which an output is sent, or before which an input has arrived
   */
  private record Crossing(Event recorded, long micros, int index) {}

  ScheduleCheck(Production production, Certificate certificate) {
    this.production = production;
    declarations = certificate.declarations();
    steps = certificate.suspect().steps();
    for (int index = 0; index < steps.size(); index++) {
      firstIndexByTrace.putIfAbsent(Production.getTraceId(getEvent(index)), index);
    }
    firstIndexByTrace.forEach(
        (traceId, index) ->
            production
                .findRoot(traceId)
                .filter(
                    root ->
                        root.operation().protocol() == Protocol.HTTP || !root.messages().isEmpty())
                .ifPresent(
                    root ->
                        inputs.add(new Crossing(root, root.position().traceStartMicros(), index))));
    IntStream.range(0, steps.size())
        .forEach(index -> findRecorded(index).ifPresent(recorded -> addCrossings(recorded, index)));
  }

  Stream<String> streamFailures() {
    return Stream.of(
            streamProgramOrderFailures(), streamDeliveryFailures(), streamOutsideOrderFailures())
        .flatMap(Function.identity());
  }

  /** Commands on different keys may be in flight together, so they may complete in any order. */
  private Stream<String> streamProgramOrderFailures() {
    return IntStream.range(0, steps.size())
        .filter(
            index ->
                steps.subList(0, index).stream()
                    .anyMatch(earlier -> mustPrecede(getEvent(index), earlier.event())))
        .mapToObj(index -> "step " + index + " runs after a step that follows it in program order");
  }

  private static boolean mustPrecede(Event first, Event second) {
    return precedesInTrace(first, second)
        && Steps.streamResources(first, type -> true)
            .anyMatch(resource -> Steps.hasAccess(second, type -> true, resource));
  }

  private static boolean precedesInTrace(Event first, Event second) {
    return Production.getTraceId(first) == Production.getTraceId(second)
        && first.position().label().precedes(second.position().label())
        && !second.position().label().unjoined().contains(first.getPath());
  }

  private Stream<String> streamDeliveryFailures() {
    return firstIndexByTrace.entrySet().stream()
        .filter(
            consumer ->
                firstIndexByTrace.keySet().stream()
                    .anyMatch(
                        publisherId -> production.isSolePublisher(publisherId, consumer.getKey())))
        .filter(consumer -> startsBeforePublish(consumer.getKey(), consumer.getValue()))
        .map(
            consumer ->
                "step " + consumer.getValue() + " handles a message that has not been published");
  }

  private boolean startsBeforePublish(long traceId, int firstIndex) {
    List<Event> replayed = steps.stream().map(RunStep::event).toList();
    List<Event> publishes = new Production(replayed).listPublishes(traceId);
    return !publishes.isEmpty() && Collections.disjoint(publishes, replayed.subList(0, firstIndex));
  }

  private Stream<String> streamOutsideOrderFailures() {
    return inputs.stream()
        .flatMap(
            input ->
                outputs.stream()
                    .filter(output -> output.index > input.index && mayHaveCaused(output, input))
                    .map(
                        output ->
                            "step "
                                + input.index
                                + " precedes step "
                                + output.index
                                + ", whose output production sent before it received that step's input"));
  }

  private Optional<Event> findRecorded(int index) {
    return production.findRecorded(getEvent(index));
  }

  private void addCrossings(Event recorded, int index) {
    Crossing completion = new Crossing(recorded, recorded.position().endMicros(), index);
    if (Production.isRoot(recorded)
        ? !recorded.operation().response().isEmpty()
        : Steps.hasAccess(recorded, AccessType::isWrite)) {
      outputs.add(completion);
    } else if (Steps.isOutsideCall(steps.get(index))
        && Steps.findDependency(recorded, declarations)
            .filter(dependency -> dependency.kind() == Dependency.Kind.QUERY)
            .isEmpty()) {
      if (recorded.operation().completion() == Completion.REPLIED) {
        inputs.add(completion);
      }
      // A call's step is its reply. Its request is sent once the steps before it are complete.
      IntStream.range(0, index)
          .filter(
              earlier ->
                  getEvent(earlier).kind() == EventKind.COMMAND
                      && precedesInTrace(getEvent(earlier), getEvent(index)))
          .filter(
              earlier ->
                  findRecorded(earlier)
                      .filter(command -> Production.endsBeforeStart(command, recorded))
                      .isPresent())
          .max()
          .ifPresent(
              earlier ->
                  outputs.add(new Crossing(recorded, recorded.position().startMicros(), earlier)));
    }
  }

  private boolean mayHaveCaused(Crossing output, Crossing input) {
    return Production.getTraceId(output.recorded) != Production.getTraceId(input.recorded)
        && steps.get(output.index).actorIndex() != steps.get(input.index).actorIndex()
        && (input.recorded.messages().isEmpty()
            || production.mayHandOver(output.recorded, input.recorded))
        && output.micros + Production.getUncertaintyMicros(output.recorded, input.recorded)
            < input.micros;
  }

  private Event getEvent(int index) {
    return steps.get(index).event();
  }
}
