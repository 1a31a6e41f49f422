package io.raceproof.protocol.clock;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The step numbers from a request's root task to one step. A step that forks also names the forked
 * branch, whose steps extend its path. Immutable; ordered lexicographically.
 */
public final class StepPath implements Comparable<StepPath> {
  public static final StepPath ROOT = new StepPath(new int[0]);

  private final int[] steps;

  private StepPath(int[] steps) {
    this.steps = steps;
  }

  public static StepPath of(int... steps) {
    return new StepPath(steps.clone());
  }

  /** Parses the dotted form that {@link #toString()} returns. */
  public static StepPath valueOf(String text) {
    return text.isEmpty()
        ? ROOT
        : new StepPath(Arrays.stream(text.split("\\.", -1)).mapToInt(Integer::parseInt).toArray());
  }

  public static StepPath readFrom(ByteReader reader) {
    int[] steps = new int[reader.readCount()];
    for (int index = 0; index < steps.length; index++) {
      steps[index] = reader.readVarInt();
    }
    return new StepPath(steps);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(steps.length);
    for (int step : steps) {
      writer.writeVarLong(step);
    }
  }

  public int depth() {
    return steps.length;
  }

  public int getStep(int index) {
    return steps[index];
  }

  public StepPath appendStep(int step) {
    int[] extended = Arrays.copyOf(steps, steps.length + 1);
    extended[steps.length] = step;
    return new StepPath(extended);
  }

  /** Returns the first {@code depth} steps. */
  public StepPath getPrefix(int depth) {
    return new StepPath(Arrays.copyOf(steps, Objects.checkIndex(depth, steps.length + 1)));
  }

  /** Whether this path strictly extends {@code branch}. */
  public boolean isInside(StepPath branch) {
    int depth = branch.steps.length;
    return steps.length > depth && Arrays.equals(steps, 0, depth, branch.steps, 0, depth);
  }

  @Override
  public int compareTo(StepPath other) {
    return Arrays.compare(steps, other.steps);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StepPath path && Arrays.equals(steps, path.steps);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(steps);
  }

  @Override
  public String toString() {
    return Arrays.stream(steps).mapToObj(Integer::toString).collect(Collectors.joining("."));
  }
}
