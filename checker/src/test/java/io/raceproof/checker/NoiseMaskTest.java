package io.raceproof.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Certificate.Difference;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NoiseMaskTest {
  private static final String KEY = "subscription";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # A time of day that varies is noise as a whole, even where its hour repeats.
          2027-01-09T10:59:58.1Z | 2027-01-09T10:59:58.2Z | 2027-01-09T11:00:01Z | true
          2027-01-09 10:59:58.1 | 2027-01-09 10:59:58.2 | 2027-01-09 11:00 | true
          2027-01-09 10:59:58+08:00 | 2027-01-09 10:59:59+08:00 | 2027-01-09 11:00:01+08:00 | true
          # Its date is compared, unless the date varies too.
          2027-02-08T10:59:58Z | 2027-02-08T10:59:59Z | 2027-03-10T10:59:58Z | false
          2027-02-08 10:59:58 | 2027-02-08 10:59:59 | 2027-03-10 10:59:58 | false
          2027-01-09T23:59:59Z | 2027-01-10T00:00:01Z | 2027-01-10T00:00:02Z | true
          # A time of day that repeats is compared.
          2027-01-09T10:00:00Z | 2027-01-09T10:00:00Z | 2027-01-09T10:00:01Z | false
          2027-01-09 | 2027-01-09 | 2027-01-10 | false
          # The precision of a time does not shift the words after it.
          2027-01-09T10:00:00.1Z paid 70 | 2027-01-09T10:00:01Z paid 70 | 2027-01-09T10:01Z paid 70 | true
          2027-01-09T10:00:00.1Z paid 70 | 2027-01-09T10:00:01Z paid 70 | 2027-01-09T10:01Z paid 80 | false
          # Only the presence of another varying word is compared.
          order a1 paid 70 | order b2 paid 70 | order c3 paid 70 | true
          order a1 paid 70 | order b2 paid 70 | order c3 paid 80 | false
          order a1 | order b2 | order | false
          """)
  void comparesOnlyWordsThatARepetitionReproduces(
      String suspectValue, String repeatedValue, String referenceValue, boolean expectsMatch) {
    Run suspect = createRun(suspectValue);
    NoiseMask mask =
        new NoiseMask(
            new Projection(new Difference(Difference.Kind.KEY, KEY, ""), Declarations.NONE),
            suspect,
            List.of(createRun(repeatedValue)));
    List<String> rendered = mask.renderRun(suspect, false);

    assertThat(rendered).hasSize(1).isEqualTo(mask.renderRun(createRun(repeatedValue), false));
    assertThat(rendered.equals(mask.renderRun(createRun(referenceValue), false)))
        .isEqualTo(expectsMatch);
  }

  @Test
  @KnownBug("midnight")
  void ignoresMidnightBetweenAReferenceAndTheSuspectRun() {
    comparesOnlyWordsThatARepetitionReproduces(
        "2027-01-10T00:00:01Z", "2027-01-10T00:00:02Z", "2027-01-09T23:59:59Z", true);
  }

  private static Run createRun(String value) {
    StoreState.Entry entry =
        new StoreState.Entry(
            new Resource("redis", KEY, ""), StoredValue.ofScalar(Bytes.ofUtf8(value)));
    return new Run(List.of(), List.of(), new StoreState(List.of(entry)));
  }
}
