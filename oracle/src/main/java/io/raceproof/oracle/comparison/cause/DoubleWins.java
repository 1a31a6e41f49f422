package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Edge;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.Refusal;
import io.raceproof.oracle.comparison.WorkCounts;
import io.raceproof.oracle.comparison.probe.Healing;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.CellEditor;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the harm that remains when every actor passes a check which refuses one of them in a serial
 * order.
 */
public record DoubleWins(Comparison comparison, List<Refusal> refusals) {
  private static final int MAX_QUANTITY_COUNT = 3;

  public DoubleWins(Comparison comparison) {
    this(comparison, Refusal.listEscaped(comparison));
  }

  public Optional<Violation> findViolation() {
    return refusals.isEmpty() || isLimitedInTime()
        ? Optional.empty()
        : findChangedCheck()
            .or(this::findSurplusWrite)
            .or(this::findReplacedWin)
            .or(this::findHiddenShortfall);
  }

  /** The work that a serial refusal omits leaves a cell of an entity as no serial order does. */
  private Optional<Violation> findSurplusWrite() {
    if (!isAnswered() && refusals.stream().noneMatch(Refusal::isDetached)) {
      return Optional.empty();
    }
    return Optional.of(
            comparison.findEvidence(
                cell ->
                    comparison.getInputs().belongsToEntity(cell)
                        && refusals.stream().anyMatch(refusal -> refusal.prevents(cell))
                        && !new WorkCounts(comparison).countsWork(cell)))
        .filter(cells -> !cells.isEmpty())
        .map(cells -> createViolation(cells, Phrases.describeEnding(comparison, cells)));
  }

  /**
   * Whether the check counts its requests in a window that ends in time, as a rate limiter does.
   */
  public boolean isLimitedInTime() {
    List<Cell> checked = listCheckedCells();
    Predicate<Cell> counts =
        cell ->
            comparison.getSuspect().streamEntries(cell).findAny().isPresent()
                && (comparison
                        .getSeed()
                        .streamCells()
                        .anyMatch(
                            seeded ->
                                comparison.haveSamePattern(
                                    seeded.getKey(), comparison.findConcreteKey(cell)))
                    || (comparison
                            .getSuspect()
                            .streamWrites(cell)
                            .allMatch(write -> write.getType() == AccessType.INCREMENT)
                        && !marksRepeat(cell)));
    return checked.stream().anyMatch(counts)
        && ((checked.stream().allMatch(new Healing(comparison)::expiresInTime)
                && comparison.getObserver().evaluate(refusals.get(0)::outlastsExpiry) == Ternary.NO)
            || refusals.get(0).lapsesInTime());
  }

  /**
   * Whether {@link #isLimitedInTime} holds, or a failed experiment or an unknown time to live
   * leaves that open.
   */
  public boolean mayBeLimitedInTime() {
    return comparison.getObserver().evaluate(this::isLimitedInTime) != Ternary.NO
        || listCheckedCells().stream().anyMatch(new Healing(comparison)::hasUnknownTtl);
  }

  /**
   * Whether a new, expiring counter refuses the first repeat of one request. It then admits one
   * request, exactly as a flag does, and counts no rate.
   */
  private boolean marksRepeat(Cell counter) {
    return comparison.listActors().size() == 2
        && comparison.getSoloRun(0).listDifferences(comparison.getSoloRun(1)).isEmpty()
        && comparison
            .streamActors()
            .allMatch(actor -> comparison.getInputs().collectOwnWords(actor).isEmpty())
        && "1".equals(comparison.getSoloRun(0).getValue(counter))
        && !isLasting(counter);
  }

  /** Whether every key that decides the refusals expires in time, as a debounce flag does. */
  public boolean hasExpiringCheck() {
    List<Cell> checked = listCheckedCells();
    return !checked.isEmpty() && checked.stream().allMatch(new Healing(comparison)::expiresInTime);
  }

  /** Finds a checked cell, unless the check lapses or reads data that expires or is bookkeeping. */
  public Optional<Cell> findLastingCheck() {
    List<Cell> checked = listCheckedCells();
    return checked.stream().allMatch(this::isLasting) && !isLimitedInTime()
        ? checked.stream().findFirst()
        : Optional.empty();
  }

  public boolean isAnswered() {
    return refusals.stream()
        .anyMatch(refusal -> refusal.isAnswered() && !comparison.isReadOnly(refusal.actor()));
  }

  /**
   * Whether the actors send one endpoint different requests, as opposed to one intent that arrives
   * twice.
   */
  public boolean areCompeting() {
    return haveSameEndpoint()
        && comparison
            .streamActors()
            .anyMatch(actor -> !comparison.getInputs().collectOwnWords(actor).isEmpty());
  }

  /** The cell that decides the refusal ends as after no serial order. */
  private Optional<Violation> findChangedCheck() {
    // A check that only skips needless work in one order, as for a maximum, refuses nobody.
    if (!isAnswered() && refusals.size() < comparison.listFullRuns().size()) {
      return Optional.empty();
    }
    Set<Cell> deciding = new HashSet<>();
    for (Refusal refusal : refusals) {
      List<Cell> differences = comparison.listDifferences();
      List<Cell> checked =
          refusal.listCheckedCells().stream()
              .filter(cell -> differences.stream().anyMatch(cell::hasSameLocation))
              .toList();
      if (refusal.dependsOn(checked)) {
        deciding.addAll(checked);
      }
    }
    return Optional.of(
            comparison.findEvidence(cell -> deciding.stream().anyMatch(cell::hasSameLocation)))
        .filter(cells -> !cells.isEmpty())
        .map(cells -> createViolation(cells, Phrases.describeEnding(comparison, cells)));
  }

  /** One actor's claim replaces the other's, although both are told that they have won. */
  private Optional<Violation> findReplacedWin() {
    for (Refusal refusal : refusals) {
      Observation replacing = comparison.getSoloRun(refusal.actor());
      List<Cell> replaced =
          refusal.listCheckedCells().stream()
              .filter(this::isLasting)
              .filter(
                  cell ->
                      !comparison.getSuspect().agreesOn(cell, refusal.before())
                          && comparison.getSuspect().agreesOn(cell, replacing)
                          && (haveSameEndpoint()
                              || !replacing.agreesOn(cell, comparison.getSeed())))
              .toList();
      if (refusals.size() == comparison.listFullRuns().size()
          && refusal.isAnswered()
          && contradictsEarlierWin(refusal, replaced)) {
        return Optional.of(
            createViolation(
                replaced,
                Phrases.describeEnding(comparison, replaced) + " although both are accepted"));
      }
      if (replacesGeneratedId(refusal) || (!checksExpiringKey() && orphansRecord(refusal))) {
        return Optional.of(
            createViolation(
                refusal.listCheckedCells(),
                "each is given an id of its own, and only one is stored"));
      }
    }
    return Optional.empty();
  }

  private boolean contradictsEarlierWin(Refusal refusal, List<Cell> replaced) {
    if (haveSameEndpoint()) {
      return refusal.before().getRun().actorOrder().stream()
          .map(comparison.getInputs()::collectOwnWords)
          .anyMatch(
              words ->
                  replaced.stream()
                      .anyMatch(
                          cell ->
                              !Collections.disjoint(words, refusal.before().collectWords(cell))));
    }
    // Two endpoints that make the same change may each add a note of their own to it.
    return refusal.dependsOn(
        replaced.stream()
            .filter(
                cell ->
                    refusal.before().collectWords(cell).stream()
                        .noneMatch(
                            word ->
                                comparison.getSuspect().collectWords(cell).contains(word)
                                    && !comparison.getSeed().collectWords(cell).contains(word)))
            .toList());
  }

  /**
   * Noise is equal only up to renaming: a serial order hands both actors one random value, and the
   * suspect run two.
   */
  private boolean replacesGeneratedId(Refusal refusal) {
    Observer observer = comparison.getObserver();
    Observation first = observer.observeRaw(refusal.before().getSubject());
    List<Cell> checked = refusal.listCheckedCells();
    return checked.stream()
            .allMatch(
                cell ->
                    isLasting(cell)
                        && Objects.toString(refusal.before().getValue(cell), "")
                            .contains(Tokens.NOISE))
        && checked.stream()
            .anyMatch(
                cell -> {
                  String id = Objects.toString(first.getValue(cell), "");
                  return Stream.of(refusal.serial(), comparison.getSuspect())
                          .map(run -> observer.observeRaw(run.getSubject()))
                          .map(
                              run ->
                                  comparison
                                      .streamActors()
                                      .allMatch(
                                          actor ->
                                              run.getBehavior(actor)
                                                  .answer()
                                                  .containsValue(
                                                      Objects.toString(run.getValue(cell), id))))
                          .toList()
                          .equals(List.of(true, false))

                      // An id that still names a key or a field can still be looked up.
                      && observer
                          .observeRaw(comparison.getSuspect().getSubject())
                          .streamCells()
                          .filter(Cell::isState)
                          .map(Cell::resource)
                          .noneMatch(
                              stored -> stored.key().contains(id) || stored.field().contains(id))
                      && !observer.dependsOnClock(first.getSubject(), cell);
                });
  }

  private Optional<Violation> findHiddenShortfall() {
    return findExhaustedQuantity()
        .map(
            cell -> {
              Violation win =
                  createViolation(
                      List.of(cell),
                      "both take the last of "
                          + Phrases.describeCell(cell)
                          + ", which ends as "
                          + comparison.getSuspect().getValue(cell)
                          + " as if only one had");
              return new Violation(
                  Violation.Kind.OVERWRITTEN_UPDATE, win.cells(), win.edges(), win.summary());
            });
  }

  /**
   * Finds a checked number from which the suspect run loses one actor's amount. A last unit that is
   * taken twice looks like a flag that is cleared twice, until the seed holds enough for both
   * actors.
   */
  public Optional<Cell> findExhaustedQuantity() {
    Refusal refusal = refusals.get(0);
    return refusal.listCheckedCells().stream()
        .filter(
            cell ->
                isLasting(cell)
                    && cell.element() == null
                    && comparison.getSeed().findNumber(cell).isPresent()
                    && refusal.before().findNumber(cell).isPresent())
        .limit(MAX_QUANTITY_COUNT)
        .filter(cell -> losesAmount(cell, refusal.serial()))
        .findFirst();
  }

  private boolean losesAmount(Cell cell, Observation serial) {
    Observer observer = comparison.getObserver();
    BigDecimal initial = comparison.getSeed().findNumber(cell).orElseThrow();
    List<BigDecimal> amounts =
        comparison
            .streamActors()
            .map(
                actor ->
                    initial.subtract(comparison.getSoloRun(actor).findNumber(cell).orElse(initial)))
            .toList();
    BigDecimal ample = amounts.stream().reduce(initial, BigDecimal::add);
    return amounts.stream().map(BigDecimal::signum).distinct().count() == 1
        && CellEditor.writeCell(comparison.getSeed(), cell, ample.toPlainString())
            .map(List::of)
            .flatMap(
                edits ->
                    observer
                        .observeRaw(serial.toExperiment().withSeedEdits(edits))
                        .filter(
                            expected ->
                                comparison
                                        .streamActors()
                                        .allMatch(actor -> expected.isWrittenBy(cell, actor))
                                    && expected
                                        .findNumber(cell)
                                        .filter(left -> left.compareTo(initial) == 0)
                                        .isPresent())
                        .flatMap(
                            expected ->
                                observer
                                    .observeRaw(
                                        comparison.getSuspect().toExperiment().withSeedEdits(edits))
                                    .filter(actual -> !actual.agreesOn(cell, expected))))
            .isPresent();
  }

  /**
   * Whether the claim is a random id, and a permanent record still refers to the one that was
   * replaced.
   */
  private boolean orphansRecord(Refusal refusal) {
    Observer observer = comparison.getObserver();
    Observation first = observer.observeRaw(refusal.before().getSubject());
    Observation suspect = observer.observeRaw(comparison.getSuspect().getSubject());
    List<Cell> generated =
        refusal.listCheckedCells().stream()
            .filter(
                cell ->
                    cell.element() == null
                        && Objects.toString(refusal.before().getValue(cell), "")
                            .contains(Tokens.NOISE))
            .toList();
    Predicate<Cell> orphaned =
        cell ->
            suspect.getFinalState().entries().stream()
                .filter(
                    entry ->
                        !entry.expiring() && entry.value().shape() != StoredValue.Shape.SEQUENCE)
                .anyMatch(
                    entry ->
                        (entry.key().key() + DisplayText.describeValue(entry.value()))
                            .contains(Objects.toString(first.getValue(cell))));
    return generated.stream()
            .anyMatch(
                cell ->
                    comparison.streamActors().allMatch(actor -> suspect.isWrittenBy(cell, actor))
                        && !suspect.agreesOn(cell, first)
                        && orphaned.test(cell)
                        && !observer.dependsOnClock(first.getSubject(), cell))
        && refusal.dependsOn(generated);
  }

  /** If so, a serial order also creates a second record once that key has expired. */
  boolean checksExpiringKey() {
    return listCheckedCells().stream()
        .flatMap(comparison::streamEntries)
        .anyMatch(StoreState.Entry::expiring);
  }

  /** Blames {@code cells} on the read that decides the refusals, if there are any. */
  List<Edge> listEdges(List<Cell> cells) {
    return comparison.getGraph().findEdges(cells, listCheckedCells());
  }

  public List<Cell> listCheckedCells() {
    return refusals.stream()
        .flatMap(refusal -> refusal.listCheckedCells().stream())
        .distinct()
        .toList();
  }

  public boolean isLasting(Cell cell) {
    return !new Healing(comparison).expiresInTime(cell)
        && !comparison.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING);
  }

  private boolean haveSameEndpoint() {
    return comparison
                .streamActors()
                .map(
                    actor ->
                        comparison.getSoloBehavior(actor).actions().stream()
                            .map(Behavior.Action::frames)
                            .collect(Collectors.toSet()))
                .distinct()
                .count()
            == 1
        && comparison
                .streamActors()
                .map(
                    actor ->
                        comparison
                            .getSoloBehavior(actor)
                            .findRoot()
                            .map(
                                root ->
                                    comparison.getInputs().inferPattern(Messages.getPath(root))))
                .distinct()
                .count()
            == 1;
  }

  public Violation createViolation(List<Cell> cells, String ending) {
    List<Edge> edges = listEdges(listCheckedCells());
    return new Violation(
        Violation.Kind.DOUBLE_WIN,
        cells,
        edges,
        Phrases.describeStaleRead(edges)
            + " and passes a check that would have refused it, so "
            + ending);
  }
}
