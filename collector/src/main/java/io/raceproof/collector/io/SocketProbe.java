package io.raceproof.collector.io;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.raceproof.collector.platform.LivenessProbe;
import io.raceproof.collector.platform.Worker;
import java.net.ConnectException;
import java.util.HashSet;
import java.util.Set;

/**
 * Probes an emitter's port with a TCP connection that carries no data. Confined to the collector's
 * thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketProbe implements LivenessProbe {
  private static final int TIMEOUT_MILLIS = 2000;

  private final EventLoopScheduler scheduler;
  private final Worker resolver;
  private final Set<String> pendingAddresses = new HashSet<>();

  public SocketProbe(EventLoopScheduler scheduler, Worker resolver) {
    this.scheduler = scheduler;
    this.resolver = resolver;
  }

  @Override
  public void probeAddress(String address, Runnable onRefused) {
    if (!pendingAddresses.add(address)) {
      return;
    }
    ChannelFutureListener listener =
        future -> {
          pendingAddresses.remove(address);
          future.channel().close();
          if (future.cause() instanceof ConnectException
              && !(future.cause() instanceof ConnectTimeoutException)) {
            onRefused.run();
          }
        };
    resolver.submitTask(
        () -> Addresses.resolveAddress(address),
        resolved ->
            new Bootstrap()
                .group(scheduler.getEventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(resolved)
                .addListener(listener),
        failure -> pendingAddresses.remove(address));
  }
}
