package io.raceproof.protocol.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Hashing;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyPatternTest {
  @ParameterizedTest
  @CsvSource({
    "stock:42, stock:{}",
    "stock_42_count, stock_{}_count",
    "cart.shop.9e3779b97f4a7c15, cart.shop.{}",
    "shop:{17}:cart, shop:{}:cart",
    "shop_order_WV-17, shop_order_{}",
    "/orders/17/pay, /orders/{}/pay",
    "user:ann.lee@example.com:cart, user:{}:cart",
    "/users/ann.lee%40example.com, /users/{}",
    "session:deadbeefcafe, session:{}",
    "feature-flags, feature-flags",
    "cart:alice, cart:alice",
    "'', ''"
  })
  void replacesIdsAndKeepsWords(String key, String expectedPattern) {
    assertThat(KeyPattern.inferPattern(key)).isEqualTo(expectedPattern);
  }

  @Property
  void everyUuidGivesOnePattern(@ForAll long highBits, @ForAll long lowBits) {
    UUID id = new UUID(Hashing.mixBits(highBits), Hashing.mixBits(lowBits));
    assertThat(KeyPattern.inferPattern("order-" + id + "-lines")).isEqualTo("order-{}-lines");
  }
}
