package io.raceproof.protocol.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CausalContextTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;

  @Test
  void headerRoundTrips() {
    Label label =
        new Label(
            StepPath.valueOf("3.d.200"),
            List.of(StepPath.of(1, 4), StepPath.valueOf("3.d.2")),
            true);
    CausalContext context =
        new CausalContext(-7, label, START_MICROS, START_MICROS + 900, -3, true, 12, true);
    assertThat(CausalContext.parseHeader(context.formatHeader())).isEqualTo(context);
    assertThat(label.path()).hasToString("3.d.200");
  }

  @Test
  void sizeDoesNotGrowWithAnsweredCalls() {
    TaskClock caller = TaskClock.startRoot();
    for (int count = 0; count < 4000; count++) {
      Label fork = caller.forkBranch();
      assertThat(caller.joinBranch(fork.path(), TaskClock.startBranch(fork).detachLabel()))
          .isTrue();
    }
    assertThat(caller.peekLabel()).isEqualTo(Label.of(4000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not base64!", "EA", "8AAAAAAAAAAAAAAAAAAAAAAAAAAA"})
  void malformedHeaderIsIgnored(String header) {
    assertThat(CausalContext.parseHeader(header)).isNull();
  }
}
