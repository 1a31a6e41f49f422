package io.raceproof.replay.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.time.DayOfWeek;
import org.junit.jupiter.api.Test;

class ComparedConstantsTest {
  @Test
  void listsOnlyTheConstantsThatAMethodCompares() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("ComparedConstantsTest.class")) {
      assertThat(ComparedConstants.listConstants(Bytes.wrap(input.readAllBytes()), "selectAction"))
          .containsExactlyInAnyOrder("retry", "MONDAY", "merge", "drop");
    }
  }

  @Test
  void listsNothingForAMalformedClassFile() {
    assertThat(ComparedConstants.listConstants(Bytes.ofUtf8("text"), "selectAction")).isEmpty();
  }

  static String selectAction(String policy, DayOfWeek day) {
    if ("retry".equalsIgnoreCase(policy.strip()) || day == DayOfWeek.MONDAY) {
      return "repeated";
    }
    return switch (policy) {
      case "merge" -> "merged";
      case "drop" -> "dropped";
      default -> "failed";
    };
  }
}
