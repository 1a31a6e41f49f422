package io.raceproof.replay.stub;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.event.Event;
import io.raceproof.replay.plan.TraceBuilder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedKeysTest {
  @ParameterizedTest
  @CsvSource({"'', o7, true", "'', o8, false", "o7, o7, false"})
  void repeatsTheFirstReceiptForAKeyThatTheRecordingLacks(
      String recordedKey, String secondKey, boolean expectsFirstReceipt) {
    Dependency charges =
        new Dependency(
            new Glob("*"),
            new Glob("*"),
            Dependency.Kind.EFFECT,
            new Dependency.IdempotencyKey(Dependency.IdempotencyKey.Location.FIELD, "key"),
            false);
    RepeatedKeys keys = new RepeatedKeys(new Declarations(List.of(charges), List.of(), List.of()));
    Event first = createCall(recordedKey, "ch_1");
    Event second = createCall(recordedKey, "ch_2");

    assertThat(keys.selectOutcome(createCall("o7", ""), first)).isEqualTo(first.operation());
    assertThat(keys.selectOutcome(createCall(secondKey, ""), second))
        .isEqualTo((expectsFirstReceipt ? first : second).operation());
    assertThat(keys.startRun().selectOutcome(createCall(secondKey, ""), second))
        .as("in a run without the first call")
        .isEqualTo((expectsFirstReceipt ? first : second).operation());
  }

  private static Event createCall(String key, String reply) {
    return new TraceBuilder(1, 100, 200)
        .addCall(110, 120, "/charges?amount=70&key=" + key, reply)
        .getLastEvent();
  }
}
