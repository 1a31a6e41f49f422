package io.raceproof.protocol.clock;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A step's causal position inside one trace.
 *
 * @param unjoined the branches forked in this step's past and not yet joined, in path order
 * @param inexact whether the step has predecessors that this label omits; the trace's join events
 *     then decide
 */
public record Label(StepPath path, List<StepPath> unjoined, boolean inexact) {
  public static Label of(int... steps) {
    return new Label(StepPath.of(steps), List.of(), false);
  }

  public static Label readFrom(ByteReader reader) {
    StepPath path = StepPath.readFrom(reader);
    int countAndFlag = reader.readVarInt();
    List<StepPath> unjoined = new ArrayList<>();
    for (int index = 0; index < countAndFlag >> 1; index++) {
      unjoined.add(StepPath.readFrom(reader));
    }
    return new Label(path, List.copyOf(unjoined), (countAndFlag & 1) != 0);
  }

  public void writeTo(ByteWriter writer) {
    path.writeTo(writer);
    writer.writeVarLong(unjoined.size() * 2L + (inexact ? 1 : 0));
    for (StepPath branch : unjoined) {
      branch.writeTo(writer);
    }
  }

  /** Whether this step happens before {@code later}. Exact unless {@code later} is inexact. */
  public boolean precedes(Label later) {
    if (path.compareTo(later.path) >= 0) {
      return false;
    }
    for (StepPath branch : later.unjoined) {
      if (path.isInside(branch)) {
        return false;
      }
    }
    return true;
  }
}
