package io.raceproof.agent.zstd;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdCompressCtxTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 128 << 10, 300_000})
  void theLibraryDecodesARawFrame(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    byte[] frame = new byte[length + 64];
    int frameLength = ZstdCompressCtx.writeRawFrame(ByteBuffer.wrap(frame), content, 0, length);

    assertThat(com.github.luben.zstd.Zstd.decompress(Arrays.copyOf(frame, frameLength), length))
        .isEqualTo(content);
  }
}
