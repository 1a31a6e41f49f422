package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells two actors that compete for something from two that make the same idempotent change, as a
 * webhook and a redirect both mark an order paid.
 */
final class Transition {
  private final Comparison comparison;
  private final Contender first;
  private final Contender second;

  /** The cells that each actor alone sets to the same new value, and that end with it. */
  private final List<Cell> convergentCells;

  Transition(Comparison comparison, Contender first, Contender second) {
    this.comparison = comparison;
    this.first = first;
    this.second = second;
    convergentCells =
        comparison
            .streamBusinessDifferences(comparison.suspect(), comparison.seed())
            .filter(
                cell ->
                    endsAsInBothBaselines(cell)
                        && !ValueMask.containsTime(comparison.suspect().cells().getValue(cell)))
            .toList();
  }

  /**
   * Whether a novel value in {@code cell} is only the absence of what a refused actor notes, or a
   * revision counter beside an idempotent change.
   */
  boolean isIncidental(Cell cell) {
    if (endsAsInBothBaselines(cell)) {
      return first.after().streamWrites(cell).anyMatch(first::isAddedAction)
          || cell.isEffect()
          || (first.backsOff() && comparison.isUnreadNote(cell));
    }
    return convergentCells.stream()
            .anyMatch(convergent -> convergent.getKey().equals(cell.getKey()))
        && comparison
            .suspect()
            .streamWrites(cell)
            .allMatch(write -> write.access().isUnitIncrement());
  }

  /**
   * Whether an actor stored in {@code cell} what neither stores alone, such as a count of attempts,
   * outside the key of {@code check}. Acting on a stale check as if alone cannot explain that.
   */
  boolean notesContention(Cell cell, StepAccess check) {
    MaskedRun suspect = comparison.suspect();
    return !suspect.maskKey(check).equals(cell.getKey())
        && suspect.cells().contains(cell)
        && suspect
            .findLastWrite(cell)
            .filter(
                write ->
                    write.getType() != AccessType.INCREMENT && write.getType() != AccessType.UPDATE)
            .isPresent()
        && Stream.of(first, second)
            .map(contender -> contender.baseline().cells())
            .noneMatch(
                alone ->
                    cell.counted() ? alone.contains(cell) : alone.agreesOn(cell, suspect.cells()));
  }

  /** Whether the two actors' gains contradict each other. */
  boolean areGainsExclusive() {
    List<Cell> gains = Stream.concat(first.gains().stream(), second.gains().stream()).toList();
    if (gains.stream()
            .anyMatch(
                cell ->
                    cell.isEffect()
                        || isContradicted(cell)
                        || comparison
                            .roles()
                            .isDeclared(cell.getKey(), ResourceDeclaration.Kind.BUSINESS))
        || !Collections.disjoint(generalizeGains(first), generalizeGains(second))
        || (changesCheckedCell(first, second) && changesCheckedCell(second, first))) {
      return true;
    }
    // The same code run twice competes only if it stores whom it ran for, as a seat stores its
    // holder.
    return first.leading().collectCode().equals(second.leading().collectCode())
        ? gains.stream().anyMatch(this::identifiesRequest)
        : convergentCells.isEmpty() && gains.stream().noneMatch(this::getsSameWord);
  }

  /**
   * Write skew: {@code writer} gains a cell that {@code reader} only checks, in a key that they do
   * not change alike.
   */
  private boolean changesCheckedCell(Contender writer, Contender reader) {
    MaskedRun suspect = comparison.suspect();
    return writer.gains().stream()
        .filter(
            cell ->
                convergentCells.stream()
                    .noneMatch(convergent -> convergent.getKey().equals(cell.getKey())))
        .filter(
            cell ->
                suspect.streamWrites(cell).allMatch(write -> write.getActor() == writer.actor()))
        .anyMatch(
            cell ->
                suspect
                    .streamAccesses(reader.actor())
                    .anyMatch(read -> read.isPlainRead() && suspect.coversCell(read, cell)));
  }

  /** Whether both actors put the same new word into a value whose format has no known fields. */
  private boolean getsSameWord(Cell cell) {
    Function<MaskedRun, Set<String>> words =
        run ->
            Text.splitTokens(run.cells().getValue(cell).replaceAll("<(id|time[-+0-9]*)>", ""))
                .filter(token -> token.matches("\\D{3,}"))
                .collect(Collectors.toSet());
    Set<String> seedWords = words.apply(comparison.seed());
    Set<String> secondWords = words.apply(second.baseline());
    return !secondWords.containsAll(seedWords)
        && words.apply(first.baseline()).stream()
            .anyMatch(word -> secondWords.contains(word) && !seedWords.contains(word));
  }

  private boolean endsAsInBothBaselines(Cell cell) {
    return Stream.of(first, second)
        .allMatch(
            contender -> contender.baseline().cells().agreesOn(cell, comparison.suspect().cells()));
  }

  /** Whether the actors change an existing value to different new ones, as pay and cancel do. */
  private boolean isContradicted(Cell cell) {
    Cells seed = comparison.seed().cells();
    return seed.contains(cell)
        && !getsSameWord(cell)
        && !seed.getValue(cell).isEmpty()
        && Stream.of(seed, first.baseline().cells(), second.baseline().cells())
                .map(cells -> cells.getValue(cell))
                .distinct()
                .count()
            == 3
        && convergentCells.stream()
            .noneMatch(
                convergent ->
                    convergent.getKey().equals(cell.getKey())
                        && seed.contains(convergent)
                        && !Text.containsDigit(seed.getValue(convergent)));
  }

  /**
   * Returns the kinds of the cells that the contender gained. A shared kind is one benefit granted
   * twice.
   */
  private Set<String> generalizeGains(Contender contender) {
    return contender.gains().stream()
        .filter(cell -> !comparison.seed().cells().agreesOn(cell, comparison.suspect().cells()))
        .map(cell -> cell.generalize(comparison.inputs()))
        .collect(Collectors.toSet());
  }

  private boolean identifiesRequest(Cell cell) {
    return !comparison
        .inputs()
        .findRequestTokens(
            cell.resource().field()
                + " "
                + cell.path()
                + " "
                + comparison.suspect().cells().getValue(cell))
        .isEmpty();
  }
}
