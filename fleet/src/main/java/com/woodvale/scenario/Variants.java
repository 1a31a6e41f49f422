package com.woodvale.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Every bug and twin. */
public final class Variants {
  /** Rows from this one on run only when they are selected, which keeps a default run small. */
  public static final int FIRST_CORPUS_ROW = 60;

  public static final List<Variant> ALL =
      Stream.of(
              TrafficScenarios.defineVariants(),
              LostUpdateScenarios.defineVariants(),
              CartScenarios.defineVariants(),
              PaymentScenarios.defineVariants(),
              LimitScenarios.defineVariants(),
              LockScenarios.defineVariants(),
              CopyScenarios.defineVariants(),
              MessageScenarios.defineVariants(),
              BranchScenarios.defineVariants(),
              SeparateCheckScenarios.defineVariants(),
              ExclusionScenarios.defineVariants(),
              StalenessScenarios.defineVariants(),
              StatisticsScenarios.defineVariants(),
              WorkflowScenarios.defineVariants(),
              AmountScenarios.defineVariants(),
              AllocationScenarios.defineVariants(),
              CustomerScenarios.defineVariants())
          .flatMap(List::stream)
          .sorted(Comparator.comparingInt(variant -> variant.scenario().row()))
          .toList();

  /** The variants that run instead of {@link #ALL} in a fleet with a SQL database. */
  public static final List<Variant> SQL =
      Stream.of(
              SqlScenarios.defineVariants(),
              SeparateCheckScenarios.defineSqlVariants(),
              SqlCopyScenarios.defineVariants(),
              SqlRecordScenarios.defineVariants())
          .flatMap(List::stream)
          .toList();

  private Variants() {}

  /** Returns the twin that replaces {@code variant} in the fixed build, or a twin itself. */
  public static Variant findFix(Variant variant) {
    return variant.isBug()
        ? Stream.concat(ALL.stream(), SQL.stream())
            .filter(twin -> twin.name().equals(variant.fixName()))
            .findFirst()
            .orElseThrow()
        : variant;
  }
}
