package io.raceproof.protocol.batch;

import com.github.luben.zstd.ZstdCompressCtx;
import io.raceproof.protocol.codec.ByteWriter;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Writes zstd frames. Thread-safe. */
final class PayloadCompressor {
  private static final int LEVEL = 1;

  /** A table of 16 KiB stays in the first-level cache. See journal/agent-overhead.md. */
  private static final int HASH_BITS = 12;

  /** One suffices, since a process normally has one emitter. */
  private static final AtomicReference<@Nullable ZstdCompressCtx> IDLE_CONTEXT =
      new AtomicReference<>();

  private PayloadCompressor() {}

  /** Appends a frame with the bytes of {@code source} to {@code output}. */
  static void appendFrame(ByteWriter source, ByteWriter output) {
    // More than ZSTD_COMPRESSBOUND.
    int maxLength = source.length() + source.length() / 128 + 64;
    ZstdCompressCtx idle = IDLE_CONTEXT.getAndSet(null);
    ZstdCompressCtx context =
        idle != null ? idle : new ZstdCompressCtx().setLevel(LEVEL).setHashLog(HASH_BITS);
    try {
      output.writeFrom(
          maxLength,
          (array, offset) ->
              context.compressByteArray(
                  array, offset, maxLength, source.array(), 0, source.length()));
    } finally {
      if (!IDLE_CONTEXT.compareAndSet(null, context)) {
        context.close();
      }
    }
  }
}
