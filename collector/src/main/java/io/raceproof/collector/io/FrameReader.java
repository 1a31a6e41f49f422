package io.raceproof.collector.io;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.wire.FrameCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Splits a connection's bytes into length-prefixed frames. A frame's buffer grows with the bytes
 * that have arrived, so a declared length costs nothing. Confined to its event loop.
 */
public abstract class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  /** The size up to which a frame's buffer is allocated at once. */
  static final int SMALL_FRAME_BYTES = 64 << 10;

  /** Stays in the processor's cache, where a new array for each frame would be a cache miss. */
  private static final FastThreadLocal<byte[]> SHARED_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[SMALL_FRAME_BYTES];
        }
      };

  private final byte[] prefix = new byte[FrameCodec.LENGTH_BYTES];
  private byte[] target = prefix;
  private int targetLength = prefix.length;
  private int filledCount;

  /** Returns the limit on the next frame's body. */
  protected abstract int getMaxBodyBytes();

  /** The array behind {@code body} may be reused after this call. */
  protected abstract void handleBody(ByteReader body);

  /** Returns the size of the current frame's buffer. */
  protected final int getBufferBytes() {
    return target.length;
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable() && context.channel().config().isAutoRead()) {
      int count = Math.min(input.readableBytes(), targetLength - filledCount);
      if (filledCount + count > target.length) {
        target = Arrays.copyOf(target, Math.min(targetLength, 2 * (filledCount + count)));
      }
      input.readBytes(target, filledCount, count);
      filledCount += count;
      if (filledCount < targetLength) {
        return;
      }
      filledCount = 0;
      byte[] filled = target;
      if (filled == prefix) {
        int length = ByteBuffer.wrap(prefix).getInt();
        if (length < 1 || length > getMaxBodyBytes()) {
          throw new FormatException(
              "frame length " + length + " is not between 1 and " + getMaxBodyBytes());
        }
        if (length <= Math.min(SMALL_FRAME_BYTES, input.readableBytes())) {
          byte[] buffer = SHARED_BUFFERS.get();
          input.readBytes(buffer, 0, length);
          handleBody(new ByteReader(buffer, 0, length));
        } else {
          targetLength = length;
          target = new byte[Math.min(length, Math.max(SMALL_FRAME_BYTES, input.readableBytes()))];
        }
      } else {
        target = prefix;
        targetLength = prefix.length;
        handleBody(new ByteReader(filled, 0, filled.length));
      }
    }
  }
}
