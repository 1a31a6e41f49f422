package io.raceproof.stores.redis.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashSlotsTest {
  /** The expected slots are a server's replies to CLUSTER KEYSLOT. */
  @ParameterizedTest
  @CsvSource({
    "123456789, 12739",
    "cart:{ann}:7, 2326",
    "a{}{b}, 15033",
    "a{{b}}, 6215",
    "a{b, 13340",
    "a}b{, 6027",
    "é, 10180"
  })
  void computesTheServersSlot(String key, int expectedSlot) {
    assertThat(HashSlots.computeSlot(Bytes.ofUtf8(key))).isEqualTo(expectedSlot);
  }
}
