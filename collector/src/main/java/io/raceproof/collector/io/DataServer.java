package io.raceproof.collector.io;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.raceproof.collector.CollectorOptions;
import io.raceproof.collector.DataPort;
import io.raceproof.collector.node.CollectorNode;
import java.io.IOException;

/** Accepts emitters and peers on the data port. The port closes with its event loop. */
public final class DataServer {
  private static final int BACKLOG_COUNT = 4096;
  private static final int READ_BUFFER_BYTES = 256 << 10;
  private static final int IDLE_TIMEOUT_SECONDS = 30;

  private DataServer() {}

  public static void bindPort(
      CollectorOptions options,
      EventLoopScheduler scheduler,
      CollectorNode node,
      SocketPeerNetwork network)
      throws IOException {
    DataPort port = options.dataPort();
    FrameBudget budget = new FrameBudget(options.settings().memoryBytes() / 8);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(scheduler.getEventLoop())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG_COUNT)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BUFFER_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    DataTls tls = port.tls();
                    if (tls != null) {
                      channel.pipeline().addLast(tls.server().newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS),
                            new InboundConnection(channel, options, node, network, budget));
                  }
                })
            .bind(port.bindAddress())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on the data port " + port + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }
}
