package io.raceproof.agent.hook.redis;

import static io.raceproof.stores.redis.model.RedisSeedHints.UNKNOWN_TTL;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.testsupport.KnownBug;
import org.junit.jupiter.api.Test;

class TtlEstimatorTest {
  private static final long SITE_ID = 7;

  private final TtlEstimator estimator = new TtlEstimator();

  @Test
  void knowsNothingOfASiteWithoutProbes() {
    assertThat(estimator.estimateMillis(SITE_ID)).isEqualTo(UNKNOWN_TTL);
  }

  @Test
  void takesAKeyAsPersistentUntilOneOfItsPatternGetsATtl() {
    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:1"), -1);
    estimator.recordExpiry(Bytes.ofUtf8("session:2"));
    assertThat(estimator.estimateMillis(SITE_ID)).isZero();

    estimator.recordExpiry(Bytes.ofUtf8("cart:2"));
    assertThat(estimator.estimateMillis(SITE_ID)).isEqualTo(UNKNOWN_TTL);
  }

  /** This process sees neither the expiry that another service sets, nor a key that has it. */
  @Test
  @KnownBug("foreign-expiry")
  void doesNotTakeAnUnprobedKeyAsPersistentFromOneOtherKey() {
    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:1"), -1);

    assertThat(estimator.estimateMillis(SITE_ID)).isEqualTo(UNKNOWN_TTL);
  }

  @Test
  void takesTheLongestTtlUntilASiteMeetsAPersistentKey() {
    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:1"), 30_000);
    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:2"), 10_000);
    assertThat(estimator.estimateMillis(SITE_ID)).isEqualTo(30_000);

    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:3"), -1);
    estimator.recordProbe(SITE_ID, Bytes.ofUtf8("cart:4"), 10_000);
    assertThat(estimator.estimateMillis(SITE_ID)).isEqualTo(UNKNOWN_TTL);
  }
}
