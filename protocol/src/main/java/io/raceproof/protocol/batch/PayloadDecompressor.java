package io.raceproof.protocol.batch;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.raceproof.protocol.codec.ByteReader;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;

/** One thread's zstd context and output buffer. */
final class PayloadDecompressor {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<PayloadDecompressor> INSTANCES =
      ThreadLocal.withInitial(PayloadDecompressor::new);

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private byte[] output = new byte[0];

  private PayloadDecompressor() {
    CLEANER.register(this, context::close);
  }

  /** The result is valid until this thread's next call. */
  static ByteReader decompressFrame(ByteBuffer frame, int maxLength) {
    PayloadDecompressor instance = INSTANCES.get();
    if (instance.output.length < maxLength) {
      instance.output = new byte[maxLength];
    }
    int offset = frame.arrayOffset();
    int length =
        instance.context.decompressByteArray(
            instance.output, 0, maxLength, frame.array(), offset, frame.limit());
    return new ByteReader(instance.output, 0, length);
  }
}
