package io.raceproof.redaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RedactionDigestTest {
  /** An optimization must keep this digest. A deliberate change to a rule updates it. */
  @Test
  void generatedRequestsKeepTheirRedaction() {
    assertThat(RedactionDigest.computeDigest(0, 20_000)).isEqualTo(2659977814L);
  }
}
