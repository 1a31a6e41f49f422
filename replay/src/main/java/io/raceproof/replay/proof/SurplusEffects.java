package io.raceproof.replay.proof;

import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.SideEffect;
import java.util.Collections;
import java.util.List;

/**
 * Finds work that leaves the watched path more often in a suspect run than in any serial order. Its
 * result is in no cell, so equal cells do not clear that run.
 *
 * @param serialEffects the side effects of each serial order of all actors
 */
record SurplusEffects(List<List<SideEffect>> serialEffects) {
  /** An effect that no serial order has is caused by contention, and may only report it. */
  List<SideEffect> listSurplus(List<SideEffect> effects) {
    return effects.stream()
        .distinct()
        .filter(effect -> effect.kind() != SideEffect.Kind.FILE_LOCK)
        .filter(
            effect -> {
              int serialCount =
                  serialEffects.stream()
                      .mapToInt(serial -> Collections.frequency(serial, effect))
                      .max()
                      .orElse(0);
              return serialCount > 0 && Collections.frequency(effects, effect) > serialCount;
            })
        .toList();
  }

  static Verdict.Inconclusive createDoubt(SideEffect effect) {
    String action =
        switch (effect.kind()) {
          case APPEND -> "add an element to %s in memory";
          case CALL -> "reach %s outside their traces, as by a client without a hook,";
          case NOTIFICATION -> "notify the database's listeners by `%s`";
          case TIMER -> "schedule a task of %s for later";
          case TRANSIENT_ROW ->
              "insert and delete a row of %s in one transaction, as for a reader of the log,";
          case FILE_WRITE -> "write a file in %s";
          case FILE_LOCK -> "lock %s";
        };
    return new Verdict.Inconclusive(
        "When the requests overlap, they "
            + action.formatted(effect.target())
            + " more often than in any serial order, and no run shows the result",
        "check that the work which follows tolerates a repetition; if so, declare the contested key as bookkeeping");
  }
}
