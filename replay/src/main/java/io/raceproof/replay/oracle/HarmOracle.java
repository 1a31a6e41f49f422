package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.run.Experiment;
import io.raceproof.replay.run.Probes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Decides whether a suspect run shows a named harm. A pure function of recorded runs; thread-safe.
 */
public final class HarmOracle {
  private final Declarations declarations;
  private final List<InvariantEvaluator> invariants;

  /** In order of precedence, for a run that shows several harms. */
  private final List<HarmRule> rules = new ArrayList<>();

  /** The rules that apply to {@link Comparison#isIdempotentRepeat a repeated request}. */
  private final List<HarmRule> repeatRules = new ArrayList<>();

  public HarmOracle(Declarations declarations) {
    this.declarations = declarations;
    rules.add(new DuplicateEffectRule());
    invariants = declarations.invariants().stream().map(InvariantEvaluator::new).toList();
    invariants.stream().map(InvariantRule::new).forEach(rules::add);
    repeatRules.addAll(rules);
    repeatRules.addAll(List.of(new OrderViolationRule(), new LastQuantityRule()));
    rules.addAll(
        List.of(
            new DivergedCopyRule(),
            new LostUpdateRule(),
            new TornReplacementRule(),
            new IgnoredConflictRule(),
            new SharedScratchKeyRule(),
            new StaleCheckRule(),
            new DuplicateAllocationRule(),
            new OrderViolationRule(),
            new LastQuantityRule()));
  }

  public Judgment judge(Experiment experiment) {
    Comparison comparison = new Comparison(experiment, declarations);
    if (comparison.listSerialRuns().isEmpty()) {
      return new Judgment.Undecided(
          "The requests cannot run one after the other, so there is no reference outcome", "");
    }
    List<HarmRule> applicable = comparison.isIdempotentRepeat() ? repeatRules : rules;
    return HarmRule.selectMostSevere(applicable.stream().map(rule -> rule.evaluate(comparison)))
        .orElseGet(() -> judgeDifference(comparison));
  }

  /** Lists the altered seed entries whose {@link Probes#quantityRuns} may change the judgment. */
  public List<StoreState.Entry> listQuantityProbes(Experiment experiment) {
    return LastQuantityRule.listProbes(new Comparison(experiment, declarations));
  }

  /**
   * Whether two runs from {@code seed} end with the same masked state, effects and kinds of
   * response.
   */
  public boolean haveEqualOutcomes(StoreState seed, Run first, Run second) {
    Function<Run, MaskedRun> factory =
        MaskedRun.createFactory(
            List.of(first, second),
            new Inputs(seed, first, List.of()),
            declarations,
            NoiseMask.EMPTY);
    MaskedRun firstMasked = factory.apply(first);
    MaskedRun secondMasked = factory.apply(second);
    return firstMasked.cells().streamDifferences(secondMasked.cells()).findAny().isEmpty()
        && first.actorOrder().stream()
            .allMatch(
                actor ->
                    firstMasked
                        .classifyResponses(actor)
                        .equals(secondMasked.classifyResponses(actor)));
  }

  /**
   * Whether a monotonic invariant covers a key that {@code events} write, so that a serial order
   * can harm.
   */
  public boolean constrainsWriteOrder(List<Event> events) {
    return events.stream()
        .flatMap(event -> event.accesses().stream())
        .filter(access -> access.type().isWrite())
        .anyMatch(
            access ->
                invariants.stream()
                    .anyMatch(
                        each ->
                            each.usesPrevious()
                                && each.invariant().keys().matches(access.resource().key())));
  }

  /** Judges a run to which no rule applies. */
  private static Judgment judgeDifference(Comparison comparison) {
    KeyRoles roles = comparison.roles();
    List<Cell> differences =
        comparison.listReferences().stream()
            .map(reference -> listDifferences(comparison, reference))
            .min(
                Comparator.<List<Cell>>comparingLong(
                        cells ->
                            cells.stream().filter(cell -> roles.isBusiness(cell.getKey())).count())
                    .thenComparingInt(List::size))
            .orElseThrow();
    if (differences.isEmpty()) {
      return new Judgment.Harmless("The outcome is that of a serial order");
    }
    Cell cell =
        differences.stream()
            .filter(each -> roles.isBusiness(each.getKey()))
            .findFirst()
            .orElse(differences.get(0));
    String ending = Phrases.describeEnding(cell, comparison.suspect(), comparison.listSerialRuns());
    String key = roles.unmaskKey(cell.getKey());
    if (roles.isBusiness(cell.getKey())) {
      return new Judgment.Undecided(
          "The outcome matches no serial order, but shows no named harm: " + ending,
          Remedies.declareInvariant(key));
    }
    if (comparison.suspect().actorOrder().stream().anyMatch(comparison.awareness()::wasRefused)) {
      return new Judgment.Harmless(
          "A request was refused, and only its metrics and logs differ from a serial order");
    }
    return new Judgment.Undecided(
        "Only bookkeeping differs from a serial order: " + ending, Remedies.declareResource(key));
  }

  /**
   * Lists the cells in which the suspect run differs from {@code reference}, except declared
   * bookkeeping.
   */
  private static List<Cell> listDifferences(Comparison comparison, MaskedRun reference) {
    KeyRoles roles = comparison.roles();
    return comparison
        .suspect()
        .cells()
        .streamDifferences(reference.cells())
        .filter(cell -> !roles.isDeclared(cell.getKey(), ResourceDeclaration.Kind.BOOKKEEPING))
        .toList();
  }
}
