package io.raceproof.benchmarks.overload;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.raceproof.collector.io.Addresses;
import io.raceproof.collector.io.DataTls;
import io.raceproof.collector.io.FrameReader;
import io.raceproof.emitter.Transport;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A transport without threads of its own or a probe port. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class NettyTransport implements Transport {
  private final EventLoop loop;
  private final @Nullable SslContext tlsContext;
  private final @Nullable InetSocketAddress localAddress;
  private final Predicate<String> isCutOff;
  private final Consumer<Frame> onFrame;
  private final Runnable onDisconnect;
  private final List<Frame> queuedFrames = new ArrayList<>();
  private @Nullable Channel channel;
  private String remoteAddress = "";
  private @Nullable Future<?> connectTimeout;
  private boolean connected;
  private boolean losesFrames;

  /** The connections to the addresses that {@code isCutOff} accepts lose what they send. */
  NettyTransport(
      EventLoop loop,
      @Nullable SslContext tlsContext,
      @Nullable InetSocketAddress localAddress,
      Predicate<String> isCutOff,
      Consumer<Frame> onFrame,
      Runnable onDisconnect) {
    this.loop = loop;
    this.tlsContext = tlsContext;
    this.localAddress = localAddress;
    this.isCutOff = isCutOff;
    this.onFrame = onFrame;
    this.onDisconnect = onDisconnect;
  }

  @Override
  public void openConnection(String address, int connectTimeoutMillis) {
    remoteAddress = address;
    if (isCutOff.test(address)) {
      losesFrames = true;
      connectTimeout = loop.schedule(onDisconnect, connectTimeoutMillis, TimeUnit.MILLISECONDS);
      return;
    }
    InetSocketAddress resolved;
    try {
      resolved = Addresses.resolveAddress(address);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ReplyReader reader = new ReplyReader();
    ChannelFuture future =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
            .handler(reader)
            .connect(resolved, localAddress);
    Channel opened = future.channel();
    channel = opened;
    reader.source = opened;
    future.addListener(
        unused -> {
          if (future.isSuccess() && opened.equals(channel)) {
            if (tlsContext != null) {
              opened.pipeline().addFirst(DataTls.createClientHandler(tlsContext, opened, resolved));
            }
            connected = true;
            queuedFrames.forEach(this::sendFrame);
            queuedFrames.clear();
          }
        });
    opened
        .closeFuture()
        .addListener(
            unused -> {
              if (opened.equals(channel) && !loop.isShuttingDown()) {
                onDisconnect.run();
              }
            });
  }

  @Override
  public void sendFrame(Frame frame) {
    if (isCutOff.test(remoteAddress)) {
      // Later frames must not overtake a lost one.
      losesFrames = true;
    }
    if (losesFrames) {
      return;
    }
    if (connected && channel != null) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(FrameCodec.encodeFrame(frame)));
    } else {
      queuedFrames.add(frame);
    }
  }

  @Override
  public void closeConnection() {
    if (connectTimeout != null) {
      connectTimeout.cancel(false);
    }
    Channel closed = channel;
    channel = null;
    connected = false;
    losesFrames = false;
    queuedFrames.clear();
    if (closed != null) {
      closed.close();
    }
  }

  @Override
  public int getProbePort() {
    return 0;
  }

  private final class ReplyReader extends FrameReader {
    @Nullable Channel source;

    @Override
    protected int getMaxBodyBytes() {
      return FrameCodec.MAX_BODY_BYTES;
    }

    @Override
    protected void handleBody(ByteReader body) {
      if (channel != null && channel.equals(source)) {
        onFrame.accept(FrameCodec.decodeBody(body));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
