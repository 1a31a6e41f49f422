package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.replay.schedule.Scheduler;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A number that both actors read and then add to. Far from its limit every order of them ends
 * alike, so only runs that start at the limit can show whether the check holds.
 */
record CheckedCounter(Resource cell) {
  static final long MAX_DISTANCE = 1_000_000;

  static Optional<CheckedCounter> find(ReplayPlan plan) {
    return plan.actors().size() != 2
        ? Optional.empty()
        : listCheckedIncrements(plan, 0).stream()
            .filter(listCheckedIncrements(plan, 1)::contains)
            .findFirst()
            .map(CheckedCounter::new);
  }

  private static List<Resource> listCheckedIncrements(ReplayPlan plan, int actor) {
    List<Access> accesses =
        plan.eventsByActor().get(actor).stream()
            .flatMap(event -> event.accesses().stream())
            .filter(access -> access.resource().overlaps(plan.contested()))
            .toList();
    return IntStream.range(0, accesses.size())
        .filter(
            index ->
                accesses.get(index).type() == AccessType.INCREMENT
                    && accesses.stream()
                        .limit(index)
                        .anyMatch(
                            read ->
                                read.type() == AccessType.READ
                                    && read.resource().overlaps(accesses.get(index).resource())))
        .mapToObj(index -> accesses.get(index).resource())
        .toList();
  }

  /**
   * A start value from which either actor adds to the counter, and the second no longer should.
   *
   * @param recorded whether production's counter had that value
   */
  record Limit(BigDecimal value, boolean recorded) {
    /** Returns the prefix of a reason that depends on this value; empty if it is recorded. */
    String describeAssumption(ReplayPlan plan) {
      return recorded
          ? ""
          : "If %s starts at %s, which the recording does not show: "
              .formatted(plan.contested().key(), value.toPlainString());
    }
  }

  /** Finds the limit by bisection, unless there is none or the seed of {@code context} is at it. */
  Optional<Limit> findLimit(RunContext context) throws IOException {
    context.seed().resetStores();
    BigDecimal start = findNumber(context.stores().snapshotState()).orElse(null);
    if (start == null) {
      return Optional.empty();
    }
    List<BigDecimal> steps =
        List.of(
            measureStep(context, 0, start).orElse(BigDecimal.ZERO),
            measureStep(context, 1, start).orElse(BigDecimal.ZERO));
    if (steps.get(0).signum() * steps.get(1).signum() <= 0) {
      return Optional.empty();
    }
    int larger = steps.get(0).abs().compareTo(steps.get(1).abs()) >= 0 ? 0 : 1;
    BigDecimal direction = BigDecimal.valueOf(steps.get(0).signum());
    LongFunction<BigDecimal> moveBy =
        distance -> start.add(direction.multiply(BigDecimal.valueOf(distance)));
    OptionalLong accepted =
        findLastAccepted(
            MAX_DISTANCE + (direction.signum() < 0 ? start.abs().longValue() : 0),
            distance -> addsFrom(context, larger, moveBy.apply(distance)));
    if (accepted.isEmpty()) {
      return Optional.empty();
    }
    BigDecimal last = moveBy.apply(accepted.getAsLong());
    Predicate<BigDecimal> atLimit =
        value -> {
          BigDecimal margin = last.subtract(value).multiply(direction);
          return margin.signum() >= 0 && margin.compareTo(steps.get(1 - larger).abs()) < 0;
        };
    return atLimit.test(start)
        ? Optional.empty()
        : Optional.of(
            streamRecordedValues(context.plan())
                .filter(atLimit)
                .findFirst()
                .map(value -> new Limit(value, /* recorded= */ true))
                .orElse(new Limit(last, /* recorded= */ false)));
  }

  /** Takes distance 0 as accepted, and returns empty if {@code maxDistance} is accepted too. */
  static OptionalLong findLastAccepted(long maxDistance, LongPredicate isAccepted) {
    if (isAccepted.test(maxDistance)) {
      return OptionalLong.empty();
    }
    long accepted = 0;
    long refused = maxDistance;
    while (refused - accepted > 1) {
      long distance = accepted + Math.min(accepted + 1, (refused - accepted) / 2);
      if (isAccepted.test(distance)) {
        accepted = distance;
      } else {
        refused = distance;
      }
    }
    return OptionalLong.of(accepted);
  }

  Optional<BigDecimal> findNumber(StoreState state) {
    return state.findValue(cell).stream()
        .flatMap(value -> value.elements().stream())
        .filter(this::holdsCell)
        .findFirst()
        .flatMap(element -> Tokens.parseNumber(element.value().toUtf8()));
  }

  /** Returns {@code context} with a seed in which the counter has {@code value}. */
  RunContext startFrom(RunContext context, BigDecimal value) {
    return context.withEditedSeed(
        new EditedSeed(
            context.seed(),
            /* reportsUnknownReads= */ true,
            () -> {
              StoreState state = context.stores().snapshotState();
              for (StoreState.Entry entry : state.entries()) {
                if (entry.key().overlaps(cell)
                    && findNumber(state).filter(old -> old.compareTo(value) != 0).isPresent()) {
                  context.stores().replaceEntry(replaceNumber(entry, value));
                }
              }
            }));
  }

  private boolean addsFrom(RunContext context, int actor, BigDecimal value) {
    return measureStep(context, actor, value).filter(step -> step.signum() != 0).isPresent();
  }

  /** Returns what {@code actor} adds to {@code value}; empty if it cannot run on that value. */
  private Optional<BigDecimal> measureStep(RunContext context, int actor, BigDecimal value) {
    try {
      Schedule alone = Schedule.ofReference(List.of(actor)).withPerturbation(Perturbation.NONE);
      RunContext edited = startFrom(context, value);
      return findNumber(
              Scheduler.executeSchedule(edited.withSeed(edited.seed()), alone, false)
                  .run()
                  .finalState())
          .map(end -> end.subtract(value));
    } catch (SandboxException | LiveSetGrewException | IOException refusal) {
      // A constraint refuses the value, or the actor takes a path that the recording lacks.
      return Optional.empty();
    }
  }

  private Stream<BigDecimal> streamRecordedValues(ReplayPlan plan) {
    return plan.recording()
        .streamEvents()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.resource().equals(cell))
        .flatMap(access -> Stream.of(access.before(), access.after()))
        .filter(value -> value.kind() == ValueSummary.Kind.NUMBER)
        .map(value -> BigDecimal.valueOf(value.number()));
  }

  private StoreState.Entry replaceNumber(StoreState.Entry entry, BigDecimal value) {
    List<StoredValue.Element> elements =
        entry.value().elements().stream()
            .map(
                element ->
                    holdsCell(element)
                        ? new StoredValue.Element(
                            element.name(), Bytes.ofUtf8(value.toPlainString()))
                        : element)
            .toList();
    return new StoreState.Entry(
        entry.key(), new StoredValue(entry.value().shape(), elements), entry.ttlMillis());
  }

  private boolean holdsCell(StoredValue.Element element) {
    return element.name().toUtf8().equals(cell.field());
  }
}
