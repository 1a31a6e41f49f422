package io.raceproof.oracle;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.anomaly.Context;
import io.raceproof.oracle.anomaly.Phrases;
import io.raceproof.oracle.consequence.Healing;
import io.raceproof.oracle.consequence.Repair;
import io.raceproof.oracle.harm.DoubleWins;
import io.raceproof.oracle.harm.LapsedLimits;
import io.raceproof.oracle.harm.Refusal;
import io.raceproof.oracle.harm.Remedies;
import io.raceproof.oracle.harm.TimedLimits;
import io.raceproof.oracle.harm.Violation;
import io.raceproof.oracle.harm.WorkCounts;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Removes the differences of one suspect run that have no lasting consequence, and remembers why.
 * Not thread-safe.
 */
final class BenignDifferences {
  static final int MAX_REPAIRED_KEY_COUNT = 3;

  private final Context context;
  private final List<String> reasons = new ArrayList<>();
  private final Set<Resource> repairedKeys = new HashSet<>();
  private final Set<Cell> cellsWithEffects = new HashSet<>();

  /** The differences that were removed because they prove no harm, though they may be one. */
  private final Map<Cell, Judgment.Undecided> doubts = new LinkedHashMap<>();

  BenignDifferences(Context context) {
    this.context = context;
  }

  void removeHarmlessDifferences(Comparison comparison) {
    Healing healing = new Healing(comparison);
    Set<Cell> expiring = selectExpiring(comparison);
    Map<String, Predicate<Cell>> conditions = new LinkedHashMap<>();
    conditions.put(
        "%s is declared as bookkeeping",
        cell -> context.isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING));
    conditions.put("%s expires within max_staleness", cell -> expiring.contains(cell));
    conditions.put(
        "The consumers of %s tolerate its different messages",
        cell -> !context.isBusiness(cell) && healing.isHandledMessage(cell));
    conditions.forEach(
        (reason, condition) -> {
          comparison.listDifferences(comparison.findNearestReference()).stream()
              .filter(condition)
              .findFirst()
              .ifPresent(cell -> reasons.add(reason.formatted(cell.getKey().key())));
          comparison.removeDifferences(condition);
        });
  }

  private Set<Cell> selectExpiring(Comparison comparison) {
    Healing healing = new Healing(comparison);
    Set<Cell> expiring = new HashSet<>();
    for (Cell cell :
        Stream.concat(
                comparison.listDifferences().stream(),
                comparison.listReferences().stream()
                    .flatMap(run -> comparison.listLeftovers(run).stream()))
            .toList()) {
      if (context.isBusiness(cell) || !healing.expiresInTime(cell)) {
        continue;
      }
      boolean differs =
          !comparison.matchesReference()
              && !context.isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING);
      boolean carried = differs && healing.isCarriedForward(cell);
      if ((carried || (differs && healing.holdsOnlyCopy(cell))) && healing.reachesEffect(cell)) {
        continue;
      }
      expiring.add(cell);
      if (!comparison
          .getSuspect()
          .listDifferences(comparison.findNearestReference())
          .contains(cell)) {
        continue;
      }
      if (differs && healing.mayChangeEffect(cell)) {
        cellsWithEffects.add(cell);
        addDoubt(
            comparison, cell, "a reader's call or lasting write depends on that until it expires");
      } else if (carried && !countsRequests(comparison, cell)) {
        addDoubt(comparison, cell, "each write restarts its time to live, so that may last");
      } else if (differs && healing.isRenewedByReader(cell)) {
        addDoubt(comparison, cell, "a reader restarts its time to live, so that may last");
      }
    }
    return expiring;
  }

  /** Whether each request adds one, so that the key holds nothing of any request's content. */
  private static boolean countsRequests(Comparison comparison, Cell cell) {
    return cell.element() == null
        && comparison
            .streamActors()
            .allMatch(
                actor ->
                    comparison
                        .getSoloRun(actor)
                        .findNumber(cell)
                        .flatMap(
                            after -> comparison.getSeed().findNumber(cell).map(after::subtract))
                        .filter(step -> step.abs().compareTo(BigDecimal.ONE) == 0)
                        .isPresent());
  }

  private void addDoubt(Comparison comparison, Cell cell, String objection) {
    doubts.putIfAbsent(
        cell,
        new Judgment.Undecided(
            Phrases.describeEnding(comparison, List.of(cell)) + ", and " + objection,
            Remedies.declareCell(comparison, cell)));
  }

  /** Repeats {@code search} until it finds a violation that nothing repairs. */
  Optional<Violation> findLasting(Comparison comparison, Supplier<Optional<Violation>> search) {
    Optional<Violation> violation = search.get();
    while (violation.isPresent()
        && violation.get().consequence() == null
        && removeRepairedKey(comparison, violation.get().cells())) {
      comparison.removeDifferences(violation.get().cells()::contains);
      violation = search.get();
    }
    return violation;
  }

  private boolean removeRepairedKey(Comparison comparison, List<Cell> cells) {
    Set<Resource> keys = new HashSet<>();
    for (Cell cell : cells.stream().noneMatch(context::isBusiness) ? cells : List.<Cell>of()) {
      Optional<Repair> repair =
          cell.isState() && keys.size() < MAX_REPAIRED_KEY_COUNT && keys.add(cell.getKey())
              ? new Healing(comparison).findRepair(cell)
              : Optional.empty();
      if (repair.isPresent()) {
        reasons.add(repair.get().description());
        repairedKeys.add(cell.getKey());
        if (repair.get().objection() != null) {
          addDoubt(
              comparison,
              cell,
              "although " + repair.get().description() + ", " + repair.get().objection());
        }
        return comparison.removeDifferences(other -> other.getKey().equals(cell.getKey()));
      }
    }
    return false;
  }

  private void removeLimitState(Comparison comparison, TimedLimits limits) {
    reasons.add(0, "Both requests pass a limit that expires within max_staleness");
    comparison.removeDifferences(limits::isLimitState);
    doubts.keySet().removeIf(cell -> limits.isLimitState(cell) && !cellsWithEffects.contains(cell));
    limits
        .streamOverwrittenCells()
        .filter(cell -> !repairedKeys.contains(cell.getKey()))
        .findFirst()
        .ifPresent(
            cell ->
                doubts.putIfAbsent(
                    cell,
                    new Judgment.Undecided(
                        "Both requests pass a limit that expires, but "
                            + Phrases.describeCell(cell)
                            + " keeps the change of only one",
                        Remedies.declareHarmless(comparison, cell))));
    addStaleAnswerDoubt(comparison, limits.wins());
  }

  private void addStaleAnswerDoubt(Comparison comparison, DoubleWins wins) {
    if (doubts.isEmpty()) {
      new LapsedLimits(wins)
          .findStaleCell()
          .ifPresent(
              cell ->
                  doubts.put(
                      cell,
                      new Judgment.Undecided(
                          "Both requests pass a limit that expires, but one acts on a stale read of "
                              + Phrases.describeCell(cell)
                              + ", and no run shows that it gets the same answer after the limit has expired",
                          Remedies.declareHarmless(comparison, cell))));
    }
  }

  /** Judges a run in which no evidence confirms a harm. */
  Judgment judgeRemainder(Comparison comparison) {
    DoubleWins wins = new DoubleWins(comparison, Refusal.listEscaped(comparison));
    if (wins.isLimitedInTime() && wins.isAnswered()) {
      removeLimitState(comparison, new TimedLimits(wins));
    } else if (wins.isAnswered() && wins.hasExpiringCheck()) {
      addStaleAnswerDoubt(comparison, wins);
    }
    Observation nearest = comparison.findNearestReference();
    List<Cell> cells = comparison.listDifferences(nearest);
    List<Cell> open =
        cells.stream().filter(cell -> !new WorkCounts(comparison).countsWork(cell)).toList();
    if (!open.isEmpty() && removeRepairedKey(comparison, open)) {
      return judgeRemainder(comparison);
    }
    if (!open.isEmpty()) {
      Cell cell =
          Collections.min(
              open,
              // An effect is already declared, so only another cell has a remedy.
              Comparator.comparing((Cell each) -> each.kind() == Cell.Kind.EFFECT)
                  .thenComparing(Cell::isState)
                  .thenComparing(each -> !comparison.getInputs().belongsToEntity(each)));
      return new Judgment.Undecided(
          Phrases.describeEnding(comparison, List.of(cell))
              + ", and no experiment shows whether that matters",
          cell.kind() == Cell.Kind.EFFECT
              ? Remedies.declareInvariant(comparison)
              : Remedies.declareCell(comparison, cell));
    }
    if (comparison.listReferences().stream()
        .filter(reference -> cells.containsAll(comparison.listDifferences(reference)))
        .noneMatch(reference -> comparison.listLeftovers(reference).isEmpty())) {
      Cell cell = comparison.listLeftovers(nearest).get(0);
      return new Judgment.Undecided(
          "A request that takes another path than alone leaves its change to "
              + Phrases.describeCell(cell)
              + ", and no experiment shows whether that matters",
          Remedies.declareCell(comparison, cell));
    }
    if (!doubts.isEmpty()) {
      return doubts.values().iterator().next();
    }
    // A harmless difference, as in a request counter, says nothing of a check on lasting data.
    Optional<Cell> checked =
        reasons.isEmpty() || !repairedKeys.isEmpty() ? Optional.empty() : wins.findLastingCheck();
    if ((reasons.isEmpty() || checked.isPresent())
        && wins.isAnswered()
        && wins.areCompeting()
        && wins.refusals().size() == comparison.listFullRuns().size()) {
      return new Judgment.Undecided(
          "Two different requests both pass a check that refuses one of them in any serial order, and the stores do not show it",
          checked
              .map(cell -> Remedies.declareHarmless(comparison, cell))
              .orElseGet(() -> Remedies.declareInvariant(comparison)));
    }
    cells.stream()
        .findFirst()
        .ifPresent(
            cell ->
                reasons.add(
                    Phrases.describeCell(cell)
                        + " only records work that really ran, and decides nothing"));
    return reasons.isEmpty() ? new Judgment.Harmless() : new Judgment.Benign(reasons.get(0));
  }
}
