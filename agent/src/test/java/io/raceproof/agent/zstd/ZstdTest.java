package io.raceproof.agent.zstd;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 128 << 10, 300_000})
  void theLibraryDecodesARawFrame(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);

    assertThat(com.github.luben.zstd.Zstd.decompress(Zstd.createRawFrame(content), length))
        .isEqualTo(content);
  }
}
