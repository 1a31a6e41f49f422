package io.raceproof.replay.threshold;

import static io.raceproof.protocol.gate.Comparison.Operator.EQUAL;
import static io.raceproof.protocol.gate.Comparison.Operator.GREATER;
import static io.raceproof.protocol.gate.Comparison.Operator.LESS;
import static io.raceproof.replay.threshold.ThresholdTest.compare;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.gate.Comparison;
import io.raceproof.replay.schedule.ComparedValues;
import java.util.List;
import org.junit.jupiter.api.Test;

class DecidingValuesTest {
  @Test
  void solvesALinearOperandForTheCell() {
    assertThat(listValues("0", compare(EQUAL, 3, 40), "97", compare(EQUAL, 100, 40)))
        .containsExactly("37");
    assertThat(listValues("0", compare(GREATER, 0, 500), "97", compare(GREATER, 97, 500)))
        .containsExactly("501");
    assertThat(listValues("0", compare(LESS, 0, 500), "97", compare(LESS, 97, 500)))
        .containsExactly("500");
    assertThat(listValues("0", compare(LESS, 0, -5), "97", compare(LESS, 97, -5)))
        .containsExactly("-6");
  }

  @Test
  void findsTheTextThatTheCellIsComparedWith() {
    assertThat(
            listValues(
                "basic", compare(EQUAL, "STAFF", "BASIC"), "x", compare(EQUAL, "STAFF", "X")))
        .containsExactly("STAFF");
  }

  @Test
  void findsTheTextThatIsSoughtInAListWithTheCell() {
    ComparedValues base = ComparedValues.of(List.of(new Comparison(1, 5, EQUAL, "off", "null")));
    ComparedValues probe = ComparedValues.of(List.of(new Comparison(1, 6, EQUAL, "off", "x")));

    assertThat(listValues("null", base, "x", probe)).containsExactly("off");
  }

  @Test
  void ignoresAComparisonOfAnotherValue() {
    assertThat(listValues("0", compare(EQUAL, 0, 37), "97", compare(EQUAL, 0, 37))).isEmpty();
  }

  private static List<String> listValues(
      String baseValue, ComparedValues base, String value, ComparedValues probe) {
    DecidingValues values = new DecidingValues(baseValue, base, base.comparisonsByHit().keySet());
    values.addProbe(value, probe);
    return values.listValues();
  }
}
