package io.raceproof.protocol.clock;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Varints;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A step's causal position inside one trace.
 *
 * @param unjoined the branches forked in this step's past and not yet joined, in path order.
 *     Detached branches are never joined, so they are not listed
 * @param inexact whether the step has predecessors that this label omits; the trace's join events
 *     then decide
 */
public record Label(StepPath path, List<StepPath> unjoined, boolean inexact) {
  /** A label that lists this many branches is truncated: every later branch counts as unjoined. */
  public static final int MAX_UNJOINED_COUNT = 64;

  /** The causal order of one step relative to another of its trace. */
  public enum Order {
    BEFORE,
    AFTER,
    CONCURRENT,
    SAME_STEP
  }

  public static Label of(int... steps) {
    return new Label(StepPath.of(steps), List.of(), false);
  }

  public static Label readFrom(ByteReader reader) {
    StepPath path = StepPath.readFrom(reader);
    int countAndFlag = readCountAndFlag(reader);
    if (countAndFlag <= 1) {
      return new Label(path, List.of(), countAndFlag == 1);
    }
    List<StepPath> unjoined = new ArrayList<>();
    for (int index = 0; index < countAndFlag >> 1; index++) {
      unjoined.add(StepPath.readRelativeTo(reader, path));
    }
    return new Label(path, List.copyOf(unjoined), (countAndFlag & 1) != 0);
  }

  /** Accepts exactly what {@link #readFrom} does, without allocating. */
  public static void skipEncoded(ByteReader reader) {
    int depth = StepPath.skipSteps(reader);
    for (int count = readCountAndFlag(reader) >> 1; count > 0; count--) {
      StepPath.readSharedDepth(reader, depth);
      StepPath.skipSteps(reader);
    }
  }

  /** As {@link #skipEncoded}, and returns the offset after the label. */
  public static int findEncodedEnd(byte[] array, int offset, int limit) {
    // Most labels have one byte for the depth and for each step, and no unjoined branch.
    int lastOffset = offset < limit && array[offset] >= 0 ? offset + array[offset] + 1 : limit;
    if (lastOffset < limit && (array[lastOffset] & ~1) == 0) {
      int stepOffset = offset + 1;
      while (stepOffset < lastOffset && array[stepOffset] >= 0) {
        stepOffset++;
      }
      if (stepOffset == lastOffset) {
        return lastOffset + 1;
      }
    }
    ByteReader reader = new ByteReader(array, Math.min(offset, limit), Math.max(0, limit - offset));
    skipEncoded(reader);
    return reader.position();
  }

  /** Whether the valid encoded label at {@code offset} has the single step 0. */
  public static boolean isRootEntry(byte[] array, int offset) {
    return Varints.decodeUnsigned(array, offset) == 1
        && StepPath.decodeStep(
                (int) Varints.decodeUnsigned(array, Varints.findEnd(array, offset, array.length)))
            == 0;
  }

  /**
   * Returns the order of two valid encoded labels if they are steps of one task, and otherwise
   * null.
   */
  public static @Nullable Order compareInTask(
      byte[] first, int firstOffset, byte[] second, int secondOffset) {
    // The depth and all steps but the last must be equal. A varint's last byte is not negative.
    long depth = Varints.decodeUnsigned(first, firstOffset);
    int length = 0;
    for (long count = 0; count < depth; length++) {
      if (first[firstOffset + length] != second[secondOffset + length]) {
        return null;
      }
      count += first[firstOffset + length] >= 0 ? 1 : 0;
    }
    if (depth == 0) {
      return null;
    }
    int step = StepPath.decodeStep((int) Varints.decodeUnsigned(first, firstOffset + length));
    int otherStep =
        StepPath.decodeStep((int) Varints.decodeUnsigned(second, secondOffset + length));
    if (step == otherStep) {
      return Order.SAME_STEP;
    }
    return step < otherStep ? Order.BEFORE : Order.AFTER;
  }

  /**
   * As {@link #compareCausally} for two valid encoded labels, without allocating. Returns null
   * unless both paths have only steps of one byte, which excludes detached branches and unwatched
   * hops, and for a truncated label.
   */
  public static @Nullable Order compareEncoded(
      byte[] first, int firstOffset, byte[] second, int secondOffset) {
    if (!hasShortSteps(first, firstOffset) || !hasShortSteps(second, secondOffset)) {
      return null;
    }
    int depth = first[firstOffset];
    int otherDepth = second[secondOffset];
    int sharedDepth = 0;
    while (sharedDepth < Math.min(depth, otherDepth)
        && first[firstOffset + 1 + sharedDepth] == second[secondOffset + 1 + sharedDepth]) {
      sharedDepth++;
    }
    int comparison =
        sharedDepth == Math.min(depth, otherDepth)
            ? depth - otherDepth
            : first[firstOffset + 1 + sharedDepth] - second[secondOffset + 1 + sharedDepth];
    if (comparison == 0) {
      return Order.SAME_STEP;
    }
    return comparison < 0
        ? findEncodedOrder(first, firstOffset, second, secondOffset, sharedDepth, Order.BEFORE)
        : findEncodedOrder(second, secondOffset, first, firstOffset, sharedDepth, Order.AFTER);
  }

  /** Whether the count at {@code offset} and its steps take one byte each, and none is detached. */
  private static boolean hasShortSteps(byte[] array, int offset) {
    int count = array[offset];
    for (int index = 1; index <= count; index++) {
      if (array[offset + index] <= 0) {
        return false;
      }
    }
    return count >= 0;
  }

  /** Returns {@code joinedOrder} unless the earlier step is in an unjoined branch of the later. */
  private static @Nullable Order findEncodedOrder(
      byte[] earlier,
      int earlierOffset,
      byte[] later,
      int laterOffset,
      int sharedDepth,
      Order joinedOrder) {
    int depth = earlier[earlierOffset];
    if (sharedDepth >= depth - 1) {
      return joinedOrder;
    }
    int offset = laterOffset + 1 + later[laterOffset];
    if (later[offset] < 0) {
      return null;
    }
    for (int count = later[offset++] >> 1; count > 0; count--) {
      // A branch is a prefix of the later path, and a counted list of further steps.
      int prefixDepth = Byte.toUnsignedInt(later[offset++]);
      if (!hasShortSteps(later, offset)) {
        return null;
      }
      int stepCount = later[offset++];
      boolean inside = prefixDepth <= sharedDepth && prefixDepth + stepCount < depth;
      for (int index = 0; inside && index < stepCount; index++) {
        inside = later[offset + index] == earlier[earlierOffset + 1 + prefixDepth + index];
      }
      if (inside) {
        return Order.CONCURRENT;
      }
      offset += stepCount;
    }
    return joinedOrder;
  }

  private static int readCountAndFlag(ByteReader reader) {
    int countAndFlag = reader.readVarInt();
    if (countAndFlag >> 1 > MAX_UNJOINED_COUNT) {
      throw new FormatException(
          (countAndFlag >> 1) + " unjoined branches exceed the limit of " + MAX_UNJOINED_COUNT);
    }
    return countAndFlag;
  }

  public Order compareCausally(Label other) {
    if (precedes(other)) {
      return Order.BEFORE;
    }
    if (other.precedes(this)) {
      return Order.AFTER;
    }
    return path.equals(other.path) ? Order.SAME_STEP : Order.CONCURRENT;
  }

  public void writeTo(ByteWriter writer) {
    path.writeTo(writer);
    writer.writeVarLong(unjoined.size() * 2L + (inexact ? 1 : 0));
    for (int index = 0; index < unjoined.size(); index++) {
      unjoined.get(index).writeRelativeTo(writer, path);
    }
  }

  /** Estimates the memory that grows with this label's depth and unjoined branches. */
  public int estimateBytes() {
    return Integer.BYTES * path.depth() + 16 * unjoined.size();
  }

  boolean isTruncated() {
    return unjoined.size() == MAX_UNJOINED_COUNT;
  }

  /** Whether this step happens before {@code later}. Exact unless {@code later} is inexact. */
  public boolean precedes(Label later) {
    return path.compareTo(later.path) < 0 && later.findUnjoinedBranch(path).isEmpty();
  }

  /**
   * Returns the branch that contains the earlier step {@code step} and that this step has not
   * joined.
   */
  public Optional<StepPath> findUnjoinedBranch(StepPath step) {
    return findUnjoinedBranch(step, /* relaysAwaited= */ false);
  }

  /**
   * As {@link #precedes}, if every unwatched hop waited for its requests before it replied. Only
   * times can show that. The requests of one hop stay concurrent with each other.
   */
  public boolean precedesIfRelaysAwaited(Label later) {
    return path.compareTo(later.path) < 0
        && later.findUnjoinedBranch(path, /* relaysAwaited= */ true).isEmpty();
  }

  private Optional<StepPath> findUnjoinedBranch(StepPath step, boolean relaysAwaited) {
    int sharedDepth = step.getSharedDepth(path);
    if (sharedDepth >= step.depth() - 1) {
      // A step of this task or of an ancestor.
      return Optional.empty();
    }
    for (StepPath branch : unjoined) {
      if (step.isInside(branch)) {
        return Optional.of(branch);
      }
    }
    if (isTruncated() && step.compareTo(unjoined.get(MAX_UNJOINED_COUNT - 1)) > 0) {
      return Optional.of(step.getPrefix(sharedDepth + 1));
    }
    for (int index = sharedDepth; index < step.depth(); index++) {
      if (step.getStep(index) == StepPath.DETACHED_STEP
          || (StepPath.isRelayStep(step.getStep(index))
              && (index == sharedDepth || !relaysAwaited))) {
        return Optional.of(step.getPrefix(index + 1));
      }
    }
    return Optional.empty();
  }
}
