package io.raceproof.collector.io;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.wire.FrameCodec;
import java.nio.ByteBuffer;

/**
 * Splits a connection's bytes into length-prefixed frames, copying each byte once. Confined to its
 * event loop.
 */
public abstract class FrameReader extends SimpleChannelInboundHandler<ByteBuf> {
  private final byte[] prefix = new byte[FrameCodec.LENGTH_BYTES];
  private byte[] target = prefix;
  private int filledCount;

  /** Returns the limit on the next frame's body. */
  protected abstract int getMaxBodyBytes();

  protected abstract void handleBody(byte[] body);

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable() && context.channel().config().isAutoRead()) {
      int count = Math.min(input.readableBytes(), target.length - filledCount);
      input.readBytes(target, filledCount, count);
      filledCount += count;
      if (filledCount < target.length) {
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
        target = new byte[length];
      } else {
        target = prefix;
        handleBody(filled);
      }
    }
  }
}
