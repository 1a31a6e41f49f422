package io.raceproof.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.raceproof.protocol.batch.Batch;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Checks that a decoder accepts mutated input or throws {@link FormatException}, in bounded memory.
 */
public final class DecoderFuzzer {
  private static final int MUTATION_COUNT = 5000;
  private static final long MAX_ALLOCATED_BYTES = 3L * Batch.MAX_BYTES;
  private static final byte[] MAX_INT_VARINT = {-1, -1, -1, -1, 7};

  private DecoderFuzzer() {}

  public static void fuzzDecoder(Bytes validInput, Consumer<byte[]> decoder) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    SplittableRandom random = new SplittableRandom(validInput.length());
    int rejectedCount = 0;
    for (int count = 0; count < MUTATION_COUNT; count++) {
      byte[] input = mutateBytes(validInput.unwrap().clone(), random);
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(input);
      } catch (FormatException expected) {
        rejectedCount++;
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    assertThat(rejectedCount).isPositive();
  }

  private static byte[] mutateBytes(byte[] input, SplittableRandom random) {
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int offset = random.nextInt(input.length);
      if (random.nextInt(4) == 0) {
        System.arraycopy(
            MAX_INT_VARINT,
            0,
            input,
            offset,
            Math.min(MAX_INT_VARINT.length, input.length - offset));
      } else {
        input[offset] = (byte) random.nextInt();
      }
    }
    return input;
  }
}
