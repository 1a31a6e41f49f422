package io.raceproof.agent.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonTransformerTest {
  /** A parser's branch on a minus sign would count as the application's reaction to an oversell. */
  @ParameterizedTest
  @CsvSource({
    "shop/Stock, true",
    "com/fasterxml/jackson/core/JsonParser, false",
    "org/json/JSONObject, false"
  })
  void recordsNoBranchOfAJsonParser(String internalName, boolean expected) throws IOException {
    try (InputStream classFile = getClass().getResourceAsStream("ComparisonLog.class")) {
      byte[] rewritten =
          new ComparisonTransformer()
              .transform(
                  getClass().getClassLoader(), internalName, null, null, classFile.readAllBytes());

      assertThat(rewritten != null).isEqualTo(expected);
    }
  }
}
