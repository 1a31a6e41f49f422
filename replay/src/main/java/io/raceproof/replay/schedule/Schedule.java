package io.raceproof.replay.schedule;

import io.raceproof.protocol.run.Perturbation;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.plan.OutsideOrder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which actor moves next. After its segments, the actors run to their ends in {@code actorOrder}.
 * Whenever the chosen actor is blocked, the next one in {@code actorOrder} takes one step.
 *
 * @param actorOrder the actors that take part
 * @param perturbation which clock readings and random values are altered
 * @param alteredInputs whether an experiment has changed the seed or a request, so that a call gets
 *     its recorded reply whatever its arguments
 * @param pause the time that passes for the other actors at the end of the first segment
 */
public record Schedule(
    Mode mode,
    List<Segment> segments,
    List<Integer> actorOrder,
    Perturbation perturbation,
    boolean alteredInputs,
    Duration pause,
    @Nullable Contention contention) {
  public Schedule(Mode mode, List<Segment> segments, List<Integer> actorOrder) {
    this(mode, segments, actorOrder, Perturbation.NONE, false, Duration.ZERO, null);
  }

  public Schedule withPerturbation(Perturbation replacement) {
    return new Schedule(mode, segments, actorOrder, replacement, true, pause, contention);
  }

  /** Returns the suspect schedule in which the other {@code actors} run after {@code segment}. */
  public static Schedule ofPause(Segment segment, Duration pause, List<Integer> actors) {
    return createPreemption(segment, actors, pause, null);
  }

  /**
   * Returns the suspect schedule in which the other {@code actors} run after {@code operationCount}
   * operations of the contended actor, or after its end.
   */
  public static Schedule ofContention(
      Contention contention, int operationCount, List<Integer> actors) {
    return createPreemption(
        new Segment(contention.actor(), operationCount), actors, Duration.ZERO, contention);
  }

  private static Schedule createPreemption(
      Segment segment, List<Integer> actors, Duration pause, @Nullable Contention contention) {
    List<Integer> order =
        actors.stream().sorted(Comparator.comparing(actor -> actor == segment.actor())).toList();
    return new Schedule(
        Mode.SUSPECT, List.of(segment), order, Perturbation.NONE, false, pause, contention);
  }

  /**
   * Returns the suspect schedule that switches actors after the same steps as {@code operations}
   * do, however many other operations a larger live set adds.
   */
  public static Schedule ofStepOrder(List<RunStep> operations, List<Integer> actorOrder) {
    List<RunStep> steps =
        operations.stream().filter(step -> step.actorIndex() != RunStep.SHARED_ACTOR).toList();
    List<Segment> segments =
        IntStream.range(0, steps.size())
            .filter(
                index ->
                    index == steps.size() - 1
                        || steps.get(index).actorIndex() != steps.get(index + 1).actorIndex())
            .mapToObj(steps::get)
            .map(last -> new Segment(last.actorIndex(), 0, last.stepKey()))
            .toList();
    return new Schedule(Mode.SUSPECT, segments, actorOrder);
  }

  public static Schedule ofReference(List<Integer> actorOrder) {
    return new Schedule(Mode.REFERENCE, List.of(), actorOrder);
  }

  public enum Mode {
    /** A run that production need not be able to perform. */
    REFERENCE,
    /** A reference run in which each command sees the values that it saw in production. */
    FIDELITY,
    /** A run that keeps the {@link OutsideOrder}. */
    SUSPECT
  }

  /**
   * Runs {@code actor} until it has performed {@code operationCount} commands and calls in all.
   *
   * @param lastStepKey if not null, the segment ends with that operation instead
   */
  public record Segment(int actor, int operationCount, @Nullable String lastStepKey) {
    private static final String START_KEY = "<start>";

    /** Returns the segment that only sends the request of {@code actor}. */
    public static Segment ofStart(int actor) {
      return new Segment(actor, 0, START_KEY);
    }

    boolean isStart() {
      return START_KEY.equals(lastStepKey);
    }

    public Segment(int actor, int operationCount) {
      this(actor, operationCount, null);
    }
  }
}
