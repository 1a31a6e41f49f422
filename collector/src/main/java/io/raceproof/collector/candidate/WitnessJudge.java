package io.raceproof.collector.candidate;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.analysis.window.Windows;
import io.raceproof.protocol.cluster.ServicePatterns;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges many witnesses under one view. After an overload there are thousands of defects and of
 * witnesses, so each is compared only with the defects that name its pattern or key, and those of
 * one pattern and the same windows share a result. Not thread-safe.
 */
final class WitnessJudge {
  /** {@code keyHash} is 0 unless a defect names the key. */
  private record Resource(long patternId, long keyHash) {}

  /** All that decides a result. */
  private record Query(
      Resource resource,
      long firstWindowMicros,
      long lastWindowMicros,
      List<MissingEvidence> missingEvidence) {}

  private final WindowView view;

  // Indexes into the view's defects, by their scope.
  private final Map<Long, BitSet> defectsByPattern = new HashMap<>();
  private final Map<Long, List<Integer>> defectsByKey = new HashMap<>();
  private final BitSet universalDefects = new BitSet();

  /** The defects of the scope {@code PATTERNS} that affect a merged signature before its traces. */
  private final BitSet unboundedDefects = new BitSet();

  private final Map<Resource, WindowView> viewsByResource = new HashMap<>();
  private final Map<Query, Completeness> results = new HashMap<>();

  WitnessJudge(WindowView view) {
    this.view = view;
    List<WindowDefect> defects = view.coverage().defects();
    for (int index = 0; index < defects.size(); index++) {
      indexDefect(index, defects.get(index));
    }
  }

  /** Returns this judge, with its results, if the view is the same. */
  @SuppressWarnings("ReferenceEquality")
  WitnessJudge withView(WindowView current) {
    return current == view ? this : new WitnessJudge(current);
  }

  Completeness judgeWitness(Witness witness) {
    Resource resource =
        new Resource(
            witness.signature().patternId(),
            defectsByKey.containsKey(witness.keyHash()) ? witness.keyHash() : 0);
    return results.computeIfAbsent(
        new Query(
            resource,
            Windows.getStart(witness.startMicros()),
            Windows.getStart(witness.endMicros()),
            witness.missingEvidence()),
        unused ->
            TraceCompleteness.judgeWitness(
                witness, viewsByResource.computeIfAbsent(resource, this::filterView)));
  }

  private void indexDefect(int index, WindowDefect defect) {
    switch (defect.scope()) {
      case ALL -> universalDefects.set(index);
      case KEYS ->
          defect
              .ids()
              .forEach(
                  keyHash ->
                      defectsByKey
                          .computeIfAbsent(keyHash, unused -> new ArrayList<>())
                          .add(index));
      case PATTERNS -> {
        defect
            .ids()
            .forEach(
                patternId ->
                    defectsByPattern.computeIfAbsent(patternId, unused -> new BitSet()).set(index));
        unboundedDefects.set(index, defect.ids().size() >= ServicePatterns.MAX_PATTERN_COUNT);
      }
    }
  }

  private WindowView filterView(Resource resource) {
    BitSet indexes = new BitSet();
    indexes.or(universalDefects);
    indexes.or(
        resource.patternId == Signature.ANY_PATTERN
            ? unboundedDefects
            : defectsByPattern.getOrDefault(resource.patternId, universalDefects));
    defectsByKey.getOrDefault(resource.keyHash, List.of()).forEach(indexes::set);
    Coverage coverage = view.coverage();
    return new WindowView(
        new Coverage(
            coverage.fromMicros(),
            coverage.throughMicros(),
            indexes.stream().mapToObj(coverage.defects()::get).toList()),
        view.expiredBeforeMicros());
  }
}
