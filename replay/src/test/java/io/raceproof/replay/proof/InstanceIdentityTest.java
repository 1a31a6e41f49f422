package io.raceproof.replay.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class InstanceIdentityTest {
  private final InstanceIdentity identity =
      new InstanceIdentity(
          Map.of(
              "POD_NAME", "shop-0",
              "-Dworker.id", "2",
              "NODE_ENV", "production",
              "REDIS_HOSTNAME", "cache",
              "PORT", "8080",
              "REGION", "eu",
              "LOCK_PREFIX", "locks"));

  @Test
  void variesSettingsThatNameAnInstance() {
    assertThat(identity.varyNamedSettings())
        .containsEntry("POD_NAME", "shop-2")
        .containsEntry("-Dworker.id", "3")
        .containsKey("HOSTNAME")
        .doesNotContainKeys("NODE_ENV", "REDIS_HOSTNAME", "PORT", "REGION");
  }

  @Test
  void variesASettingThatContainsThePodsName() {
    InstanceIdentity derived =
        new InstanceIdentity(
            Map.of(
                "POD_NAME",
                "shop-0",
                "OWNER",
                "lock/shop-0",
                "POD_INDEX",
                "0",
                "DATABASE",
                "0",
                "APP",
                "shop"));

    assertThat(derived.varyNamedSettings())
        .containsEntry("OWNER", "lock/shop-2")
        .doesNotContainKeys("DATABASE", "APP");
  }

  @Test
  void variesAnUnknownSettingThatOnlyTheNewBuildSends() {
    assertThat(identity.varySentSettings("SET locks:eu:card:18:8080 1 NX", "GET eu:card:18"))
        .isEqualTo(Map.of("PORT", "8082"));
  }
}
