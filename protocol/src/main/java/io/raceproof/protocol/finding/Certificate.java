package io.raceproof.protocol.finding;

import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.Map;

/**
 * The runs behind a proof, from which a checker validates it without a sandbox.
 *
 * @param references every serial order that the suspect run was compared with, solo runs included
 * @param issueOrder the order in which the actors' operations were issued; empty if there is none
 * @param marks the part of each blamed step, by its index in {@code suspect}
 * @param differences what {@code suspect} has or lacks, unlike the references
 * @param counterfactual the suspect schedule without the blamed edge
 */
public record Certificate(
    StoreState seed,
    List<Run> references,
    List<Integer> issueOrder,
    Run suspect,
    Map<Integer, ScheduleStep.Mark> marks,
    List<Difference> differences,
    Run counterfactual) {
  /**
   * A part of an outcome. Together, a certificate's differences match no reference.
   *
   * @param name a key, a call's method and {@code host:port/path}, or an actor's index
   */
  public record Difference(Kind kind, String name) {
    public enum Kind {
      KEY,
      EFFECT,
      RESPONSE
    }
  }
}
