package io.raceproof.collector.io;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.raceproof.collector.CollectorOptions;
import io.raceproof.collector.ingest.EmitterLink;
import io.raceproof.collector.node.CollectorNode;
import io.raceproof.collector.peer.PeerCodec;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.wire.Frame;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection, whose hello tells whether it is an emitter's or a peer's. Until its
 * token is checked it may send only small frames. Confined to the collector's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class InboundConnection extends FrameReader implements EmitterLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);
  private static final int MAX_HELLO_BYTES = 16 << 10;
  private static final int MAX_PEER_MESSAGE_BYTES = 96 << 20;

  private final SocketChannel channel;
  private final CollectorOptions options;
  private final CollectorNode node;
  private final SocketPeerNetwork network;
  private final FrameBudget budget;
  private @Nullable Member peer;
  private int maxBodyBytes = MAX_HELLO_BYTES;

  InboundConnection(
      SocketChannel channel,
      CollectorOptions options,
      CollectorNode node,
      SocketPeerNetwork network,
      FrameBudget budget) {
    this.budget = budget;
    this.channel = channel;
    this.options = options;
    this.node = node;
    this.network = network;
  }

  @Override
  protected int getMaxBodyBytes() {
    return maxBodyBytes;
  }

  @Override
  protected void handleBody(ByteReader reader) {
    if (peer != null) {
      network.recordContact(peer);
      node.handleMessage(peer, PeerCodec.readMessage(reader));
    } else if (reader.array()[reader.position()] == PeerHello.TYPE_CODE) {
      acceptPeer(PeerHello.readFrom(reader));
    } else {
      Frame frame = FrameCodec.decodeBody(reader);
      if (frame instanceof Frame.Hello hello) {
        checkToken("emitter", options.dataPort().emitterToken(), hello.token());
        maxBodyBytes = FrameCodec.MAX_BODY_BYTES;
      }
      node.getIngestor().handleFrame(this, frame);
    }
  }

  @Override
  public String selectProbeHost(String advertisedHost) {
    return Addresses.selectProbeHost(channel.remoteAddress().getAddress(), advertisedHost);
  }

  @Override
  public void sendFrame(Frame frame) {
    if (channel.isWritable()) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(FrameCodec.encodeFrame(frame)));
    } else {
      // The emitter does not read its replies.
      channel.close();
    }
  }

  @Override
  public void closeLink() {
    channel.config().setAutoRead(false);
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (peer == null && channel.isActive() && !budget.tryHold(this, getBufferBytes())) {
      // The emitter resends its batch.
      LOGGER.debug(
          "Closed the connection from {}: unfinished frames exceed their budget",
          channel.remoteAddress());
      channel.close();
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    budget.releaseBuffer(this);
    node.getIngestor().handleDisconnect(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof FormatException) {
      LOGGER.warn(
          "Rejected the connection from {}: {}", channel.remoteAddress(), cause.getMessage());
      sendFrame(new Frame.Rejected(String.valueOf(cause.getMessage())));
    } else if (cause instanceof IOException
        || cause instanceof ChannelException
        || cause instanceof DecoderException) {
      LOGGER.debug(
          "The connection from {} failed: {}", channel.remoteAddress(), cause.getClass().getName());
    } else {
      LOGGER.error("Handling a frame from {} failed", channel.remoteAddress(), cause);
    }
    channel.config().setAutoRead(false);
    channel.close();
  }

  private void acceptPeer(PeerHello hello) {
    checkToken("peer", options.dataPort().peerToken(), hello.token());
    if (options.member().matchesIncarnation(hello.receiverIncarnation())) {
      peer = hello.sender();
      maxBodyBytes = MAX_PEER_MESSAGE_BYTES;
    } else {
      closeLink();
    }
  }

  private static void checkToken(String kind, String expected, String actual) {
    if (!expected.isEmpty()
        && !MessageDigest.isEqual(
            expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8))) {
      throw new FormatException("the " + kind + " token is wrong");
    }
  }
}
