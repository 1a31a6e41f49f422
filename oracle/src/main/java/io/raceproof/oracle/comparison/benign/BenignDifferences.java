package io.raceproof.oracle.comparison.benign;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Context;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.comparison.WorkCounts;
import io.raceproof.oracle.comparison.cause.DoubleWins;
import io.raceproof.oracle.comparison.cause.Violation;
import io.raceproof.oracle.comparison.probe.Healing;
import io.raceproof.oracle.comparison.probe.Probes;
import io.raceproof.oracle.comparison.probe.Repair;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Resource;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Removes the differences of one suspect run that have no lasting consequence, and remembers why.
 * Not thread-safe.
 */
public final class BenignDifferences {

  private final Context context;
  private final List<String> reasons = new ArrayList<>();
  private final Set<Resource> repairedKeys = new HashSet<>();
  private final Set<Cell> cellsWithEffects = new HashSet<>();

  /** The removed differences that may last all the same, each with the reason. */
  private final Map<Cell, String> doubts = new LinkedHashMap<>();

  /**
   * The searches for doubts, in order. They probe every reader, and matter only if no other
   * difference lasts.
   */
  private final Queue<Runnable> pendingSearches = new ArrayDeque<>();

  public BenignDifferences(Context context) {
    this.context = context;
  }

  public void removeHarmlessDifferences(Comparison comparison) {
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
      pendingSearches.add(() -> searchExpiryDoubt(comparison, cell, differs, carried));
    }
    return expiring;
  }

  private void searchExpiryDoubt(
      Comparison comparison, Cell cell, boolean differs, boolean carried) {
    Healing healing = new Healing(comparison);
    Ternary changesEffect =
        comparison.getObserver().evaluate(() -> differs && healing.mayChangeEffect(cell));
    if (changesEffect == Ternary.YES) {
      cellsWithEffects.add(cell);
      addDoubt(cell, "a reader's call or lasting write depends on that until it expires");
    } else if (carried && !countsRequests(comparison, cell)) {
      addDoubt(cell, "each write restarts its time to live, so that may last");
    } else if (differs && healing.isRenewedByReader(cell)) {
      addDoubt(cell, "a reader restarts its time to live, so that may last");
    } else if (changesEffect == Ternary.UNKNOWN
        || (differs
            && new Probes(comparison)
                .findFailingReader(List.of(cell), reader -> true)
                .isPresent())) {
      addDoubt(cell, "a reader of it could not be tested");
    }
  }

  private void runPendingSearches() {
    while (!pendingSearches.isEmpty()) {
      pendingSearches.remove().run();
    }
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

  private void addDoubt(Cell cell, String objection) {
    doubts.putIfAbsent(cell, ", and " + objection);
  }

  /**
   * Removes the differences of one key among {@code cells} that a job or reader repairs. Returns
   * whether there is one.
   */
  public boolean removeRepairedKey(Comparison comparison, List<Cell> cells) {
    for (Cell cell :
        Probes.selectKeys(cells.stream().noneMatch(context::isBusiness) ? cells : List.of())) {
      Optional<Repair> repair = new Healing(comparison).findRepair(cell);
      if (repair.isPresent()) {
        reasons.add(repair.get().description());
        repairedKeys.add(cell.getKey());
        if (repair.get().objection() != null) {
          pendingSearches.add(
              () ->
                  addDoubt(
                      cell,
                      "although " + repair.get().description() + ", " + repair.get().objection()));
        }
        return comparison.removeDifferences(other -> other.getKey().equals(cell.getKey()));
      }
    }
    return false;
  }

  private void removeLimitState(Comparison comparison, TimedLimits limits) {
    runPendingSearches();
    reasons.add(0, "Both requests pass a limit that expires within max_staleness");
    comparison.removeDifferences(limits::isLimitState);
    doubts.keySet().removeIf(cell -> limits.isLimitState(cell) && !cellsWithEffects.contains(cell));
    limits
        .streamOverwrittenCells()
        .filter(cell -> !repairedKeys.contains(cell.getKey()))
        .findFirst()
        .ifPresent(
            cell ->
                addDoubt(
                    cell, "it keeps the change of only one of two requests that pass a limit"));
    addStaleAnswerDoubt(limits.wins());
  }

  private void addStaleAnswerDoubt(DoubleWins wins) {
    runPendingSearches();
    if (doubts.isEmpty()) {
      new LapsedLimits(wins)
          .findStaleCell()
          .ifPresent(
              cell ->
                  addDoubt(
                      cell,
                      "a request that passes a limit gets an answer that no run gives after the limit has expired"));
    }
  }

  /** Finds a lasting difference that no known cycle names. */
  public Optional<Violation> findRemainder(Comparison comparison) {
    DoubleWins wins = new DoubleWins(comparison);
    if (wins.isLimitedInTime() && wins.isAnswered()) {
      removeLimitState(comparison, new TimedLimits(wins));
    } else if (wins.isAnswered() && wins.hasExpiringCheck()) {
      addStaleAnswerDoubt(wins);
    }
    Observation nearest = comparison.findNearestReference();
    List<Cell> cells = comparison.listDifferences(nearest);
    List<Cell> open =
        cells.stream().filter(cell -> !new WorkCounts(comparison).countsWork(cell)).toList();
    if (!open.isEmpty()) {
      return removeRepairedKey(comparison, open)
          ? findRemainder(comparison)
          : Optional.of(Violation.ofDifferences(comparison, open, ""));
    }
    if (comparison.listReferences().stream()
        .filter(reference -> cells.containsAll(comparison.listDifferences(reference)))
        .noneMatch(reference -> comparison.listLeftovers(reference).isEmpty())) {
      return Optional.of(
          Violation.ofDifferences(
              comparison,
              comparison.listLeftovers(nearest),
              ", which a refused request leaves behind"));
    }
    runPendingSearches();
    if (!doubts.isEmpty()) {
      return doubts.entrySet().stream()
          .findFirst()
          .map(
              doubt ->
                  Violation.ofDifferences(comparison, List.of(doubt.getKey()), doubt.getValue()));
    }
    // A harmless difference, as in a request counter, says nothing of a check on lasting data.
    if ((reasons.isEmpty() || (repairedKeys.isEmpty() && wins.findLastingCheck().isPresent()))
        && wins.isAnswered()
        && wins.areCompeting()
        && !comparison.getSuspect().repeatsIdempotencyKey()
        && wins.refusals().size() == comparison.listFullRuns().size()) {
      return Optional.of(
          wins.createViolation(
              wins.listCheckedCells(), "both requests are accepted, which the stores do not show"));
    }
    cells.stream()
        .findFirst()
        .ifPresent(
            cell ->
                reasons.add(
                    Phrases.describeCell(cell)
                        + " only records work that really ran, and decides nothing"));
    return Optional.empty();
  }

  /** Returns why the first removed difference is harmless. */
  public Optional<String> findReason() {
    return reasons.stream().findFirst();
  }
}
