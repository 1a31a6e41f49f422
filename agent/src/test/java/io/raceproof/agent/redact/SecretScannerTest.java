package io.raceproof.agent.redact;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class SecretScannerTest {
  /** More names than the scanner has patterns. */
  private static final List<String> NAMES =
      List.of(
          "id cvv password ssn pin iban api_key secret token dob otp tan mother_name phone"
              .split(" ", -1));

  private final SecretScanner scanner = new SecretScanner(NAMES);
  private final FieldValues fields = new FieldValues(NAMES);
  private final Tokenizer tokenizer = new Tokenizer(new byte[] {1});

  @Property(tries = 20_000)
  void reportsEveryKindThatAFullScanRedacts(@ForAll("createTexts") String fragments) {
    byte[] text = fragments.getBytes(StandardCharsets.UTF_8);
    long matches = scanner.scanText(text);

    if ((matches & SecretScanner.FIELD_MASK) == 0) {
      assertThat(fields.redact(text, tokenizer)).isSameAs(text);
    }
    if ((matches & SecretScanner.CARD_MASK) == 0) {
      assertThat(CardNumbers.redact(text, tokenizer)).isSameAs(text);
    }
    assertThat((matches & SecretScanner.JWT_MASK) != 0).isEqualTo(fragments.contains("eyJ"));
  }

  @Test
  void reportsNothingInAnOrdinaryDocument() {
    byte[] text = "{\"sku\":\"SKU-4111111\",\"at\":1799383488215}".getBytes(StandardCharsets.UTF_8);

    assertThat(scanner.scanText(text) & SecretScanner.ANY_MASK).isZero();
  }

  @Provide
  Arbitrary<String> createTexts() {
    return Arbitraries.of(
            "i|D|c|V|vv|_|-|=|\":|\\\":|\" :| |&|PASSWORD|phone|4111|1111|411111111111|%20|ey|J|é"
                .split("\\|", -1))
        .list()
        .ofMaxSize(12)
        .map(fragments -> String.join("", fragments));
  }
}
