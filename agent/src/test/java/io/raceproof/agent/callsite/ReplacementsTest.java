package io.raceproof.agent.callsite;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementsTest {
  @ParameterizedTest
  @ValueSource(strings = {"java/lang/Thread", "java/lang/management/RuntimeMXBean"})
  void replacementTakesTheReceiverOfTheCall(String owner) {
    assertThat(
            new Replacements(/* replay= */ true)
                .findForCall(owner, "getName", "()Ljava/lang/String;", /* isStatic= */ false)
                .descriptor())
        .isEqualTo("(L" + owner + ";)Ljava/lang/String;");
  }
}
