package io.raceproof.replay.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotPreferenceTest {
  private static final Set<String> CALLERS = Set.of("gateway", "orders");
  private static final Set<String> CONFLICT = Set.of("stock");
  private static final Set<String> UNRELATED = Set.of("mail");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void serviceOfTheConflictCountsFirstAndCallersOnlyForALikelyProof(boolean likelyHarmless) {
    SlotPreference preference =
        new SlotPreference(CONFLICT, Set.of("gateway", "orders", "stock"), likelyHarmless);

    assertThat(Stream.of(CALLERS, UNRELATED, CONFLICT).max(preference)).contains(CONFLICT);
    assertThat(Stream.of(CALLERS, UNRELATED).max(preference))
        .contains(likelyHarmless ? UNRELATED : CALLERS);
  }
}
