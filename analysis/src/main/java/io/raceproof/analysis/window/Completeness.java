package io.raceproof.analysis.window;

import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;

/**
 * The state of a range of windows.
 *
 * @param missingEvidence not empty if {@code state} is {@code INCOMPLETE}
 */
public record Completeness(State state, List<MissingEvidence> missingEvidence) {
  public enum State {
    OPEN,
    COMPLETE,
    INCOMPLETE
  }
}
