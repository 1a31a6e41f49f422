package io.raceproof.system.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DecodedTextTest {
  private static final List<String> PINS = List.of("85610709", "83344556");
  private static final String TIMESTAMPS =
      LongStream.range(0, 100)
          .mapToObj(index -> " " + (1_799_000_000_000_000L + index))
          .collect(joining());

  @Test
  void findsAPinThatIsJoinedToOtherDigits() {
    assertThat(findPins("4200185610709")).containsExactly("85610709");
  }

  @Test
  void ignoresOnlyOneMatchAmongManyLongNumbers() {
    assertThat(findPins("1799419856107091" + TIMESTAMPS)).isEmpty();
    assertThat(findPins("4200185610709 4200283344556" + TIMESTAMPS)).isEqualTo(PINS);
  }

  private static List<String> findPins(String text) {
    return new DecodedText().addContent(text.getBytes(UTF_8)).findValues(PINS);
  }
}
