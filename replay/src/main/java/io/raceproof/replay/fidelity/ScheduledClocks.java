package io.raceproof.replay.fidelity;

import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.Recording;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.Counterparts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The wall clock readings that fit a schedule. A task replays its recorded readings in any
 * schedule, so one that is held back reads a time at which the other actor had not yet run.
 */
public final class ScheduledClocks {
  /** Applications read the clock in whole milliseconds. */
  private static final long RESOLUTION_MICROS = 1000;

  /** The schedule ends the recorded {@code operation} later by {@code micros}. */
  private record Delay(Event operation, long micros) {}

  private final List<Delay> delays = new ArrayList<>();

  private ScheduledClocks(Counterparts counterparts, Run run) {
    Map<Integer, Long> delaysByActor = new HashMap<>();
    Map<Integer, Long> startsByActor = new HashMap<>();
    for (RunStep step : run.steps()) {
      Event recorded = counterparts.findRecorded(step.stepKey()).orElse(null);
      if (recorded == null
          || recorded.kind() != EventKind.COMMAND
          || step.actorIndex() == RunStep.SHARED_ACTOR) {
        continue;
      }
      long lagMicros =
          startsByActor.entrySet().stream()
              .filter(start -> start.getKey() != step.actorIndex())
              .mapToLong(start -> start.getValue() - recorded.position().endMicros())
              .reduce(0, Math::max);
      long delayMicros =
          delaysByActor.merge(
              step.actorIndex(), lagMicros == 0 ? 0 : lagMicros + RESOLUTION_MICROS, Math::max);
      delays.add(new Delay(recorded, delayMicros));
      startsByActor.merge(
          step.actorIndex(), recorded.position().startMicros() + delayMicros, Math::max);
    }
  }

  /**
   * Returns {@code plan} with the readings that its tasks would get if production delayed them as
   * {@code run} does, or nothing if those are the recorded ones.
   */
  public static Optional<ReplayPlan> delayReadings(
      ReplayPlan plan, Counterparts counterparts, Run run) {
    ScheduledClocks clocks = new ScheduledClocks(counterparts, run);
    List<Trace> recorded = plan.recording().listTraces();
    List<Trace> delayed =
        recorded.stream()
            .map(
                trace ->
                    new Trace(
                        trace.traceId(), trace.events().stream().map(clocks::delayEvent).toList()))
            .toList();
    return delayed.equals(recorded)
        ? Optional.empty()
        : Optional.of(
            new ReplayPlan(
                new Recording(delayed),
                plan.declarations(),
                plan.contested(),
                plan.unboundedPatterns(),
                plan.actors(),
                plan.eventsByActor(),
                plan.liveSet(),
                plan.argumentNoise(),
                plan.lazyLoads(),
                plan.issueOrder()));
  }

  private Event delayEvent(Event event) {
    if (event.kind() != EventKind.VALUES) {
      return event;
    }
    Operation operation = event.operation();
    List<ConsumedValue> values =
        ConsumedValue.decodeAll(operation.request()).stream()
            .map(value -> delayReading(event.position().traceId(), value))
            .toList();
    return event.withOperation(
        operation.withContent(
            ConsumedValue.encodeAll(values), operation.response(), operation.seedHints()));
  }

  private ConsumedValue delayReading(long traceId, ConsumedValue value) {
    if (value.source() != ConsumedValue.Source.EPOCH_NANOS) {
      return value;
    }
    long latestMicros = TimeUnit.NANOSECONDS.toMicros(value.value()) + RESOLUTION_MICROS;
    long delayMicros =
        delays.stream()
            .filter(
                delay ->
                    delay.operation.position().traceId() == traceId
                        && delay.operation.position().endMicros() <= latestMicros)
            .mapToLong(Delay::micros)
            .reduce(0, Math::max);
    // A reading that had no fraction of a millisecond must not get one.
    long delayMillis = Math.floorDiv(delayMicros + RESOLUTION_MICROS - 1, RESOLUTION_MICROS);
    return new ConsumedValue(
        value.source(),
        value.callerHash(),
        value.value() + TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }
}
