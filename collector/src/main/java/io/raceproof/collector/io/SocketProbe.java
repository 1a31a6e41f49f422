package io.raceproof.collector.io;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.ProbeTarget;
import java.net.ConnectException;
import java.util.List;

/** Probes an emitter's port over TCP, and sends no data. Confined to the collector's thread. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketProbe implements LivenessProbe {
  private static final int TIMEOUT_MILLIS = 2000;

  private final EventLoopScheduler scheduler;
  private final Worker resolver;

  public SocketProbe(EventLoopScheduler scheduler, Worker resolver) {
    this.scheduler = scheduler;
    this.resolver = resolver;
  }

  @Override
  public void openProbe(ProbeTarget target, Listener listener) {
    ChannelFutureListener onConnect =
        future -> {
          if (future.isSuccess()) {
            scheduler.scheduleTask(MAX_CONNECTION_MICROS, future.channel()::close);
            future.channel().closeFuture().addListener(closed -> listener.onClose(false));
          } else {
            listener.onClose(
                future.cause() instanceof ConnectException
                    && !(future.cause() instanceof ConnectTimeoutException));
          }
        };
    resolver.submitTask(
        () -> Addresses.resolveAddress(target.address()),
        resolved ->
            new Bootstrap()
                .group(scheduler.getEventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
                .handler(new AnswerReader(target.emitterId(), listener))
                .connect(resolved)
                .addListener(onConnect),
        failure -> listener.onClose(false));
  }

  private static final class AnswerReader extends ByteToMessageDecoder {
    private final long emitterId;
    private final Listener listener;

    AnswerReader(long emitterId, Listener listener) {
      this.emitterId = emitterId;
      this.listener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < Long.BYTES) {
        return;
      }
      if (input.readLong() == emitterId) {
        listener.onAnswer();
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
