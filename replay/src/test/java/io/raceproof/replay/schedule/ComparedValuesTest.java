package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.experiment.Branch;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.protocol.gate.Comparison.Operator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparedValuesTest {
  @Test
  void derivesBranchesFromAllComparisonsAndKeepsTestsOutOfTheOperands() {
    ComparedValues values =
        ComparedValues.of(
            List.of(
                new Comparison(7, 1, Operator.LESS, "9", "10"),
                new Comparison(7, 2, Operator.EQUAL, "paid", "due"),
                new Comparison(7, 3, Operator.TEST, "true", "true")));

    assertThat(values.branches())
        .containsExactlyInAnyOrder(
            new Branch(7, 1, true), new Branch(7, 2, false), new Branch(7, 3, true));
    assertThat(values.comparisonsByHit().values()).map(Comparison::siteId).containsExactly(1, 2);
  }
}
