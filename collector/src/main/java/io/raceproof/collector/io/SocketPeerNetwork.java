package io.raceproof.collector.io;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.raceproof.collector.CollectorOptions;
import io.raceproof.collector.peer.PeerCodec;
import io.raceproof.collector.peer.PeerMessage;
import io.raceproof.collector.peer.PeerNetwork;
import io.raceproof.collector.platform.Worker;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends peer messages over one outgoing connection per peer. It drops what a failed or congested
 * connection cannot take; the state machines resend. Confined to the collector's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class SocketPeerNetwork implements PeerNetwork {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketPeerNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final long RECONNECT_MICROS = 250_000;

  /**
   * A silent peer's connection is replaced, so that a healed partition does not wait for TCP's
   * backoff.
   */
  private static final long SILENCE_MICROS = 5_000_000;

  /** The longest time that a message waits for others to share its packet. */
  private static final long FLUSH_DELAY_MICROS = 50_000;

  private final CollectorOptions options;
  private final EventLoopScheduler scheduler;
  private final Worker resolver;
  private final Map<Member, Link> links = new HashMap<>();
  private final ByteWriter head = new ByteWriter(1024);

  public SocketPeerNetwork(
      CollectorOptions options, EventLoopScheduler scheduler, Worker resolver) {
    this.options = options;
    this.scheduler = scheduler;
    this.resolver = resolver;
  }

  @Override
  public void sendMessage(Member receiver, PeerMessage message) {
    links.computeIfAbsent(receiver, this::openLink).sendMessage(message);
  }

  @Override
  public void discardMessages(Member receiver) {
    Link link = links.get(receiver);
    if (link != null) {
      link.closeLink(null);
    }
  }

  void recordContact(Member sender) {
    Link link = links.get(sender);
    if (link != null) {
      link.contacted = true;
    }
  }

  /**
   * The progress message that ends each tick flushes these, so a peer gets one write per tick. A
   * reply still arrives before the next tick of its receiver, which is when it is used.
   */
  private static boolean waitsForTick(PeerMessage message) {
    return message instanceof PeerMessage.ShuffleRequest
        || message instanceof PeerMessage.ShuffleReply
        || message instanceof PeerMessage.CoverageRequest
        || message instanceof PeerMessage.CoverageReply
        || message instanceof PeerMessage.ExamplesStored;
  }

  private static boolean canDeferFlush(PeerMessage message) {
    return message instanceof PeerMessage.CopyRequest
        || message instanceof PeerMessage.LookupRequest
        || message instanceof PeerMessage.LookupReply;
  }

  private Link openLink(Member receiver) {
    Link link = new Link(receiver);
    resolver.submitTask(
        () -> Addresses.resolveAddress(receiver.dataAddress()), link::connectTo, link::closeLink);
    scheduler.scheduleTask(SILENCE_MICROS, link::checkContact);
    return link;
  }

  private final class Link extends ChannelInboundHandlerAdapter {
    final Member receiver;
    final List<PeerMessage> queue = new ArrayList<>();
    @Nullable Channel channel;
    boolean contacted;
    boolean closed;
    boolean flushScheduled;

    Link(Member receiver) {
      this.receiver = receiver;
    }

    void connectTo(InetSocketAddress address) {
      int maxPendingBytes = Math.toIntExact(4 * options.settings().getQueueBytes());
      new Bootstrap()
          .group(scheduler.getEventLoop())
          .channel(NioSocketChannel.class)
          .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
          .option(
              ChannelOption.WRITE_BUFFER_WATER_MARK,
              new WriteBufferWaterMark(maxPendingBytes, maxPendingBytes))
          .option(ChannelOption.SO_LINGER, 0)
          .handler(this)
          .connect(address)
          .addListener(
              (ChannelFuture future) -> {
                channel = future.channel();
                if (future.isSuccess() && !closed) {
                  startSending(future.channel(), address);
                } else {
                  closeLink(future.cause());
                }
              });
    }

    void startSending(Channel connected, InetSocketAddress address) {
      DataTls tls = options.dataPort().tls();
      if (tls != null) {
        connected
            .pipeline()
            .addFirst(DataTls.createClientHandler(tls.client(), connected, address));
      }
      head.clear();
      new PeerHello(options.member(), receiver.incarnation(), options.dataPort().peerToken())
          .writeTo(head);
      writeFrame(connected, Bytes.EMPTY);
      queue.forEach(this::sendMessage);
      queue.clear();
    }

    void sendMessage(PeerMessage message) {
      Channel connected = channel;
      if (closed || (connected != null && !connected.isWritable())) {
        return;
      }
      if (connected == null) {
        queue.add(message);
        return;
      }
      head.clear();
      writeFrame(connected, PeerCodec.writeMessage(head, message));
      if (waitsForTick(message)) {
        return;
      }
      if (!canDeferFlush(message)) {
        connected.flush();
      } else if (!flushScheduled) {
        flushScheduled = true;
        scheduler.scheduleTask(
            FLUSH_DELAY_MICROS,
            () -> {
              flushScheduled = false;
              connected.flush();
            });
      }
    }

    void writeFrame(Channel connected, Bytes rest) {
      int length = head.length() + rest.length();
      ByteBuf frame = connected.alloc().directBuffer(FrameCodec.LENGTH_BYTES + length);
      connected.write(
          frame
              .writeInt(length)
              .writeBytes(head.array(), 0, head.length())
              .writeBytes(rest.unwrap()));
    }

    void checkContact() {
      if (contacted && !closed) {
        contacted = false;
        scheduler.scheduleTask(SILENCE_MICROS, this::checkContact);
      } else {
        closeLink(null);
      }
    }

    void closeLink(@Nullable Throwable cause) {
      if (channel != null) {
        channel.close();
      }
      if (!closed) {
        closed = true;
        LOGGER.debug("Closed the connection to {}", receiver.id(), cause);
        scheduler.scheduleTask(RECONNECT_MICROS, () -> links.remove(receiver));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeLink(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOGGER.warn(
            "The connection to {} at {} failed: {}",
            receiver.id(),
            receiver.dataAddress(),
            cause.toString());
      }
      closeLink(cause);
    }
  }
}
