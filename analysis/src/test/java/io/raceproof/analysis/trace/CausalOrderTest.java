package io.raceproof.analysis.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.trace.RandomExecution.Step;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CausalOrderTest {
  @Property(tries = 150)
  void labelsEqualVectorClocksWithTimeoutsOneWayCallsAndDetachedWork(@ForAll long seed) {
    RandomExecution execution = new RandomExecution(seed, true, 0);
    assertThat(execution.joins).isEmpty();
    assertAllPairs(
        execution,
        (first, second) ->
            !second.label().inexact()
                && first.label().precedes(second.label()) == first.happensBefore(second));
  }

  @Property(tries = 150)
  void arbitraryJoinsAreExactWithJoinEvents(@ForAll long seed) {
    assertSoundAndCompletedByJoins(new RandomExecution(seed, false, 0));
  }

  @Property(tries = 40)
  void labelsPastTheSizeCapAreExactWithJoinEvents(@ForAll long seed, @ForAll boolean structured) {
    RandomExecution execution = new RandomExecution(seed, structured, Label.MAX_UNJOINED_COUNT + 2);
    assertThat(execution.steps)
        .anyMatch(step -> step.label().inexact())
        .allMatch(step -> step.label().unjoined().size() <= Label.MAX_UNJOINED_COUNT);
    assertSoundAndCompletedByJoins(execution);
  }

  @Property(tries = 8)
  void branchesThatTheClockNoLongerTracksAreExactWithJoinEvents(
      @ForAll long seed, @ForAll boolean structured) {
    assertSoundAndCompletedByJoins(
        new RandomExecution(seed, structured, 3 * Label.MAX_UNJOINED_COUNT));
  }

  @Property(tries = 30)
  void encodedLabelsAreSkippedAndComparedLikeDecodedOnes(@ForAll long seed) {
    RandomExecution execution = new RandomExecution(seed, true, 0);
    for (Step step : execution.steps) {
      ByteReader reader = new ByteReader(Bytes.wrap(encodeLabel(step)));
      Label.skipEncoded(reader);
      assertThat(reader.remaining()).isZero();
    }
    assertAllPairs(
        execution,
        (first, second) ->
            Label.compareInTask(encodeLabel(first), 0, encodeLabel(second), 0)
                == (getTaskPath(first).equals(getTaskPath(second))
                    ? first.label().compareCausally(second.label())
                    : null));
  }

  @Property(tries = 60)
  void encodedLabelsAreComparedAcrossTasksUnlessTheyAreUnusual(
      @ForAll long seed, @ForAll boolean structured, @ForAll boolean truncated) {
    assertAllPairs(
        new RandomExecution(seed, structured, truncated ? Label.MAX_UNJOINED_COUNT + 2 : 0),
        (first, second) -> {
          Label.Order order = Label.compareEncoded(encodeLabel(first), 0, encodeLabel(second), 0);
          return order == null
              ? isUnusual(first.label()) || isUnusual(second.label())
              : order == first.label().compareCausally(second.label());
        });
  }

  /** Whether {@code label} is truncated, or has a step whose encoding is not one positive byte. */
  private static boolean isUnusual(Label label) {
    return label.unjoined().size() == Label.MAX_UNJOINED_COUNT
        || Stream.concat(Stream.of(label.path()), label.unjoined().stream())
            .flatMapToInt(path -> IntStream.range(0, path.depth()).map(path::getStep))
            .anyMatch(step -> step >= Byte.MAX_VALUE);
  }

  private static StepPath getTaskPath(Step step) {
    return step.label().path().getPrefix(step.label().path().depth() - 1);
  }

  private static byte[] encodeLabel(Step step) {
    ByteWriter writer = new ByteWriter(16);
    step.label().writeTo(writer);
    return writer.toBytes().unwrap();
  }

  private static void assertSoundAndCompletedByJoins(RandomExecution execution) {
    assertAllPairs(
        execution,
        (first, second) ->
            first.label().precedes(second.label())
                ? first.happensBefore(second)
                : second.label().inexact() || !first.happensBefore(second));
    TraceOrder order = new TraceOrder(execution.joins);
    assertAllPairs(
        execution,
        (first, second) ->
            order.precedes(first.label(), second.label()) == first.happensBefore(second));
  }

  private static void assertAllPairs(RandomExecution execution, BiPredicate<Step, Step> condition) {
    for (Step first : execution.steps) {
      assertThat(
              execution.steps.stream().filter(second -> !condition.test(first, second)).findFirst())
          .as("counterexample for %s", first)
          .isEmpty();
    }
  }
}
