package io.raceproof.replay.oracle;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An actor that was unaware of another in the suspect run, beside what it does when it follows that
 * other.
 *
 * @param baseline the run without the other actor, in which it acts as in the suspect run
 * @param after the same run with the other actor just before it
 * @param gains the cells that it only gets by going first
 * @param promisedSuccess whether its response claims a change that it refuses when it follows
 */
record Contender(
    int actor,
    MaskedRun baseline,
    MaskedRun after,
    Behavior leading,
    Behavior following,
    List<Cell> gains,
    boolean promisedSuccess) {
  static Optional<Contender> find(Comparison comparison, int actor, int other) {
    Awareness awareness = comparison.awareness();
    MaskedRun baseline = awareness.findBaseline(actor, other).orElse(null);
    MaskedRun after = comparison.findRunAfter(actor, other).orElse(null);
    if (baseline == null || after == null) {
      return Optional.empty();
    }
    Set<String> commands = Awareness.collectCommands(comparison.suspect(), actor);
    if (commands.equals(Awareness.collectCommands(after, actor))
        && !commands.equals(Awareness.collectCommands(baseline, actor))) {
      // It stores exactly what it stores when it follows, so it noticed the other.
      return Optional.empty();
    }
    Behavior leading = awareness.getBehavior(baseline, actor);
    Behavior following = awareness.getBehavior(after, actor);
    boolean promisedSuccess =
        !awareness.wasRefused(actor)
            && (!leading.responseClasses().equals(following.responseClasses())
                || !listCodes(comparison, baseline, actor)
                    .equals(listCodes(comparison, after, actor)))
            && following.skipsActionOf(leading)
            && baseline.answersMutation(actor);
    return Optional.of(
        new Contender(
            actor,
            baseline,
            after,
            leading,
            following,
            comparison.listGains(actor, other).stream()
                .filter(cell -> !isSharedNote(comparison, cell, other))
                .toList(),
            promisedSuccess));
  }

  /**
   * Whether {@code other} alone leaves the same note in {@code cell}, so that it is nobody's gain.
   */
  private static boolean isSharedNote(Comparison comparison, Cell cell, int other) {
    return comparison.isUnreadNote(cell)
        && comparison
            .findRun(List.of(other))
            .filter(
                solo ->
                    solo.findLastWrite(cell).isPresent()
                        && solo.cells().agreesOn(cell, comparison.suspect().cells()))
            .isPresent();
  }

  private static List<String> listCodes(Comparison comparison, MaskedRun run, int actor) {
    return run.listAnswers(actor).stream()
        .flatMap(answer -> Responses.streamCodes(answer, run.mask()))
        .filter(token -> token.matches("[01]") || !comparison.inputs().isRequestToken(token))
        .toList();
  }

  /** Whether the actor skips a mutation when it follows. */
  boolean backsOff() {
    return following.skipsActionOf(leading);
  }

  boolean hasGain() {
    return promisedSuccess || !gains.isEmpty();
  }

  /** Whether following changes what the actor does, and not merely the data that it copies. */
  boolean decidesDifferently() {
    // A discount that drops to zero is a decision, even where the same statement stores it.
    return !leading.equals(following)
        || gains.stream().anyMatch(cell -> InsertedRows.continuesColumn(after, actor, cell))
        || gains.stream()
            .anyMatch(
                cell ->
                    after.cells().getValue(cell).matches("0|0\\.0+|false")
                        && !baseline.cells().getValue(cell).equals("1"));
  }

  /** Whether the actor, when it follows, does all that it does when it leads, and more. */
  boolean onlyAddsActions() {
    return following.actions().containsAll(leading.actions())
        && following.actions().size() > leading.actions().size();
  }

  boolean isAddedAction(StepAccess write) {
    Behavior.Action action = Behavior.Action.of(write);
    return write.getActor() == actor
        && following.actions().contains(action)
        && !leading.actions().contains(action);
  }
}
