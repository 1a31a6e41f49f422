package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.Completeness;
import io.raceproof.analysis.window.Coverage;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.WindowDefect;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WitnessJudgeTest {
  private static final long SECOND = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void sharedResultsEqualIndividualOnes() {
    List<WindowDefect> defects = Stream.generate(this::createDefect).limit(30).toList();
    WindowView view = new WindowView(new Coverage(0, 30 * SECOND, defects), 15 * SECOND);
    List<Witness> witnesses = Stream.generate(this::createWitness).limit(6000).toList();

    List<Completeness> results =
        witnesses.stream().map(new WitnessJudge(view)::judgeWitness).toList();

    assertThat(results)
        .isEqualTo(
            witnesses.stream()
                .map(witness -> TraceCompleteness.judgeWitness(witness, view))
                .toList())
        .map(Completeness::state)
        .containsOnly(Completeness.State.values());
  }

  @Test
  void witnessIsNotComparedWithTheDefectsOfOtherKeys() {
    AtomicInteger comparisonCount = new AtomicInteger();
    List<WindowDefect> defects = new ArrayList<>();
    for (long keyHash = 100; keyHash < 2600; keyHash++) {
      Set<Long> ids =
          new HashSet<>(Set.of(keyHash)) {
            @Override
            public boolean contains(Object id) {
              comparisonCount.incrementAndGet();
              return super.contains(id);
            }
          };
      defects.add(
          new WindowDefect(
              new MissingEvidence(MissingEvidence.Cause.LATE_BATCH, keyHash, 1, 1, ""),
              0,
              30 * SECOND,
              WindowDefect.Scope.KEYS,
              ids,
              false));
    }
    WitnessJudge judge = new WitnessJudge(new WindowView(new Coverage(0, 30 * SECOND, defects), 0));

    assertThat(Stream.generate(this::createWitness).limit(1000).map(judge::judgeWitness))
        .allMatch(result -> result.state() == Completeness.State.COMPLETE);
    assertThat(comparisonCount).hasValue(0);
  }

  private WindowDefect createDefect() {
    long startMicros = random.nextLong(25 * SECOND);
    return new WindowDefect(
        new MissingEvidence(MissingEvidence.Cause.MISSING_BATCH, random.nextLong(), 1, 1, ""),
        startMicros,
        startMicros + random.nextLong(3 * SECOND),
        random.nextBoolean() ? WindowDefect.Scope.KEYS : WindowDefect.Scope.PATTERNS,
        Set.of(random.nextLong(1, 4)),
        random.nextBoolean());
  }

  private Witness createWitness() {
    long startMicros = random.nextLong(25 * SECOND);
    return new Witness(
        Signature.of(random.nextLong(4), 1, 2),
        0,
        Anomaly.NONE,
        random.nextLong(1, 8),
        new EventId(1, StepPath.of(1)),
        new EventId(2, StepPath.of(1)),
        List.of(),
        startMicros,
        startMicros + random.nextLong(SECOND / 10));
  }
}
