package io.raceproof.protocol.clock;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.FormatException;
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

  /**
   * Names the branch of the work after a response. It follows all other steps, and no label joins
   * it.
   */
  public static final int DETACHED_STEP = Integer.MAX_VALUE;

  /**
   * The relay steps lie between these bounds. A request that an unwatched hop makes on behalf of
   * the step {@code p} takes the branch {@code p.r}, with a random relay step {@code r}, because
   * the hop may make several. No label orders such a branch before a step outside it.
   */
  public static final int MIN_RELAY_STEP = 1 << 27;

  public static final int MAX_RELAY_STEP = (1 << 28) - 2;

  private static final String DETACHED_NAME = "d";

  /** Bounds what a few bytes of input can allocate. */
  private static final int MAX_SHARED_DEPTH = 127;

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
        : new StepPath(
            Arrays.stream(text.split("\\.", -1))
                .mapToInt(
                    step -> step.equals(DETACHED_NAME) ? DETACHED_STEP : Integer.parseInt(step))
                .toArray());
  }

  public static StepPath readFrom(ByteReader reader) {
    return ROOT.readSuffix(reader, 0);
  }

  /** Reads what {@link #writeRelativeTo} wrote. */
  static StepPath readRelativeTo(ByteReader reader, StepPath base) {
    return base.readSuffix(reader, readSharedDepth(reader, base.depth()));
  }

  static int readSharedDepth(ByteReader reader, int baseDepth) {
    int sharedDepth = reader.readByte();
    if (sharedDepth > Math.min(baseDepth, MAX_SHARED_DEPTH)) {
      throw new FormatException(
          "shared prefix of " + sharedDepth + " steps is invalid for a path of depth " + baseDepth);
    }
    return sharedDepth;
  }

  /** Validates and skips a counted list of steps, and returns the count. */
  static int skipSteps(ByteReader reader) {
    int count = reader.readCount();
    for (int index = 0; index < count; index++) {
      readStep(reader);
    }
    return count;
  }

  static int readStep(ByteReader reader) {
    return decodeStep(reader.readVarInt());
  }

  static int decodeStep(int code) {
    return code == 0 ? DETACHED_STEP : code - 1;
  }

  private StepPath readSuffix(ByteReader reader, int sharedDepth) {
    int[] extended = Arrays.copyOf(steps, sharedDepth + reader.readCount());
    for (int index = sharedDepth; index < extended.length; index++) {
      extended[index] = readStep(reader);
    }
    return new StepPath(extended);
  }

  public void writeTo(ByteWriter writer) {
    writeSuffix(writer, 0);
  }

  /** Writes the length of the prefix shared with {@code base}, then the other steps. */
  void writeRelativeTo(ByteWriter writer, StepPath base) {
    int sharedDepth = Math.min(getSharedDepth(base), MAX_SHARED_DEPTH);
    writer.writeByte(sharedDepth);
    writeSuffix(writer, sharedDepth);
  }

  private void writeSuffix(ByteWriter writer, int sharedDepth) {
    writer.writeVarLong(steps.length - sharedDepth);
    for (int index = sharedDepth; index < steps.length; index++) {
      writer.writeVarLong(steps[index] == DETACHED_STEP ? 0 : steps[index] + 1);
    }
  }

  /** Returns the length of the common prefix. */
  int getSharedDepth(StepPath other) {
    int mismatch = Arrays.mismatch(steps, other.steps);
    return mismatch < 0 ? steps.length : mismatch;
  }

  public static boolean isRelayStep(int step) {
    return step >= MIN_RELAY_STEP && step <= MAX_RELAY_STEP;
  }

  public int depth() {
    return steps.length;
  }

  public int getStep(int index) {
    return steps[index];
  }

  public int getLastStep() {
    return steps[steps.length - 1];
  }

  public StepPath appendStep(int step) {
    int[] extended = Arrays.copyOf(steps, steps.length + 1);
    extended[steps.length] = step;
    return new StepPath(extended);
  }

  /**
   * Returns this path, which must be inside {@code branch} or equal it, under {@code newBranch}.
   */
  public StepPath replacePrefix(StepPath branch, StepPath newBranch) {
    int suffixLength = steps.length - branch.steps.length;
    int[] moved = Arrays.copyOf(newBranch.steps, newBranch.steps.length + suffixLength);
    System.arraycopy(steps, branch.steps.length, moved, newBranch.steps.length, suffixLength);
    return new StepPath(moved);
  }

  /** Returns the branch whose task takes this step. */
  public StepPath getParent() {
    return getPrefix(Math.max(0, steps.length - 1));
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
    return Arrays.stream(steps)
        .mapToObj(step -> step == DETACHED_STEP ? DETACHED_NAME : Integer.toString(step))
        .collect(Collectors.joining("."));
  }
}
