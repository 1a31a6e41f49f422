package com.woodvale.platform;

import static org.assertj.core.api.Assertions.assertThat;

import com.woodvale.sql.SqlNames;
import com.woodvale.util.Document;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TraitsTest {
  private static final Document MESSAGE =
      Document.of("id", 8_765_432_101_234L)
          .with("order", 7)
          .with("customer", "guest")
          .with("amount", 30)
          .with("status", "paid");

  @Test
  void decodingInvertsEncodingForAllTraits() {
    for (int seed = 0; seed < 500; seed++) {
      Traits traits = Traits.generate(new SplittableRandom(seed));
      assertThat(traits.decodeMessage(traits.encodeMessage(MESSAGE)))
          .as("%s", traits)
          .hasToString(MESSAGE.toString());
      Document stored = traits.decodeValue(traits.encodeValue(MESSAGE));
      assertThat(stored.getFieldNames())
          .as("%s", traits)
          .isEqualTo(MESSAGE.getFieldNames())
          .allMatch(field -> stored.hasText(field, MESSAGE.getText(field)));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OPAQUE", "MISLEADING"})
  void renamesTablesAndColumnsButNotKeywords(Naming naming) {
    assertThat(
            new SqlNames("oakford", naming::rename)
                .rewriteStatement("select s.quantity from shop_stock s order by id"))
        .matches("select s\\.\\w+ from oakford_\\w+ s order by id")
        .doesNotContain("quantity", "stock");
  }
}
