package io.raceproof.collector.io;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.ProbeTarget;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Probes an emitter's port over TCP. Confined to the collector's thread. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketProbe implements LivenessProbe {
  private static final int TIMEOUT_MILLIS = 2000;

  private final EventLoopScheduler scheduler;
  private final Worker resolver;
  private final Consumer<Runnable> lifetimeTimer;

  public SocketProbe(EventLoopScheduler scheduler, Worker resolver) {
    this(scheduler, resolver, task -> scheduler.scheduleTask(MAX_CONNECTION_MICROS, task));
  }

  /** {@code lifetimeTimer} runs a task on the collector's thread when a connection is to end. */
  SocketProbe(EventLoopScheduler scheduler, Worker resolver, Consumer<Runnable> lifetimeTimer) {
    this.lifetimeTimer = lifetimeTimer;
    this.scheduler = scheduler;
    this.resolver = resolver;
  }

  @Override
  public void openProbe(ProbeTarget target, Listener listener) {
    ChannelFutureListener onConnect =
        future -> {
          if (future.isSuccess()) {
            lifetimeTimer.accept(() -> endConnection(future.channel(), listener));
            future.channel().closeFuture().addListener(closed -> listener.onClose(false));
          } else {
            listener.onClose(isRefused(future));
          }
        };
    resolver.submitTask(
        () -> Addresses.resolveAddress(target.address()),
        resolved ->
            openConnection(resolved, new AnswerReader(target.emitterId(), listener))
                .addListener(onConnect),
        failure -> listener.onClose(false));
  }

  /** Closes {@code held}, after finding out whether a firewall has begun to reject connections. */
  private void endConnection(Channel held, Listener listener) {
    if (!held.isActive()) {
      return;
    }
    ChannelFutureListener onConnect =
        future -> {
          future.channel().close();
          if (!isRefused(future)) {
            held.close();
            return;
          }
          // A host that has rebooted answers this byte with a reset.
          held.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
          scheduler.scheduleTask(
              TimeUnit.MILLISECONDS.toMicros(TIMEOUT_MILLIS),
              () -> {
                if (held.isActive()) {
                  listener.onFiltered();
                }
                held.close();
              });
        };
    openConnection(held.remoteAddress(), new ChannelInboundHandlerAdapter()).addListener(onConnect);
  }

  private ChannelFuture openConnection(SocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(scheduler.getEventLoop())
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
        .handler(handler)
        .connect(address);
  }

  private static boolean isRefused(ChannelFuture connection) {
    return connection.cause() instanceof ConnectException
        && !(connection.cause() instanceof ConnectTimeoutException);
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
