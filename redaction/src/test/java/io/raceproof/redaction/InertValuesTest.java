package io.raceproof.redaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InertValuesTest {
  @ParameterizedTest
  @CsvSource({
    "507f1f77bcf86cd799439011, true",
    "4111111111111111, false",
    "a4111111111111111, false",
    "ad1200012030200359100100, false",
    "Bearer abcdefgh12345678, false",
    "415-555-0132, false"
  })
  void valueIsInertUnlessItMayHoldAShape(String value, boolean expected) {
    assertThat(InertValues.isInert(value.getBytes(StandardCharsets.UTF_8), 0, value.length()))
        .isEqualTo(expected);
  }
}
