package io.raceproof.analysis.window;

import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The completeness gate: the coverage of all emitters under one map epoch.
 *
 * @param expiredBeforeMicros the windows that ended before this time have passed their deadline,
 *     and {@code coverage} reflects every batch received by then
 */
public record WindowView(Coverage coverage, long expiredBeforeMicros) {
  public static final WindowView NONE = new WindowView(new Coverage(0, 0, List.of()), 0);
  private static final int MAX_EVIDENCE_COUNT = 16;

  /**
   * Judges the windows that contain {@code startMicros} through {@code endMicros}, by the defects
   * that {@code isRelevant} accepts.
   */
  public Completeness judgeWindows(
      long startMicros, long endMicros, Predicate<WindowDefect> isRelevant) {
    long from = Windows.getStart(startMicros);
    long through = Windows.getEnd(endMicros);
    if (from < coverage.fromMicros() || through >= coverage.throughMicros()) {
      return new Completeness(Completeness.State.OPEN, List.of());
    }
    List<WindowDefect> defects =
        coverage.defects().stream()
            .filter(defect -> defect.overlapsRange(from, through))
            .filter(isRelevant)
            .toList();
    if (defects.isEmpty()) {
      return new Completeness(Completeness.State.COMPLETE, List.of());
    }
    // A gap decides the state at once, but the evidence must also name any batch that will be late.
    if (defects.stream()
        .anyMatch(
            defect ->
                !defect.permanent()
                    && Windows.getEnd(Math.max(from, defect.startMicros()))
                        >= expiredBeforeMicros)) {
      return new Completeness(Completeness.State.OPEN, List.of());
    }
    return new Completeness(
        Completeness.State.INCOMPLETE,
        defects.stream()
            .map(WindowDefect::evidence)
            .distinct()
            .sorted(MissingEvidence.DISPLAY_ORDER)
            .limit(MAX_EVIDENCE_COUNT)
            .toList());
  }

  /**
   * Returns this view with the windows from {@code fromMicros} to before {@code untilMicros} past
   * their deadline too, although older ones are not.
   */
  public WindowView expireWindows(long fromMicros, long untilMicros) {
    long firstMicros = Windows.getEnd(fromMicros) + 1;
    long lastMicros = Windows.getStart(untilMicros) - 1;
    if (untilMicros <= expiredBeforeMicros || lastMicros < firstMicros) {
      return this;
    }
    List<WindowDefect> defects = new ArrayList<>();
    for (WindowDefect defect : coverage.defects()) {
      if (defect.permanent() || !defect.overlapsRange(firstMicros, lastMicros)) {
        defects.add(defect);
      } else {
        addPart(defects, defect, Long.MIN_VALUE, firstMicros - 1, /* permanent= */ false);
        addPart(defects, defect, firstMicros, lastMicros, /* permanent= */ true);
        addPart(defects, defect, lastMicros + 1, Long.MAX_VALUE, /* permanent= */ false);
      }
    }
    return new WindowView(
        new Coverage(coverage.fromMicros(), coverage.throughMicros(), defects),
        expiredBeforeMicros);
  }

  private static void addPart(
      List<WindowDefect> parts,
      WindowDefect defect,
      long fromMicros,
      long throughMicros,
      boolean permanent) {
    if (defect.overlapsRange(fromMicros, throughMicros)) {
      parts.add(
          new WindowDefect(
              defect.evidence(),
              Math.max(fromMicros, defect.startMicros()),
              Math.min(throughMicros, defect.endMicros()),
              defect.scope(),
              defect.ids(),
              permanent,
              defect.otherEmitterIds(),
              defect.keepsCalls()));
    }
  }

  /** Returns this view with only the defects that {@code isRelevant} accepts. */
  public WindowView filterDefects(Predicate<WindowDefect> isRelevant) {
    return new WindowView(
        new Coverage(
            coverage.fromMicros(),
            coverage.throughMicros(),
            coverage.defects().stream().filter(isRelevant).toList()),
        expiredBeforeMicros);
  }
}
