package io.raceproof.sandbox.router;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2ChannelDuplexHandler;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.util.ReferenceCountUtil;
import io.raceproof.protocol.http.HttpHeader;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Blocking HTTP/2 with whole messages. Netty's codec runs on the calling threads, so that an idle
 * connection has no timer or event loop. One thread reads; any thread may write.
 */
final class Http2Connection {
  private final Http2ChannelDuplexHandler streams = new Http2ChannelDuplexHandler() {};
  private final Map<Http2FrameStream, Message> partialMessages = new HashMap<>();
  private final byte[] buffer = new byte[16_384];
  private final InputStream input;
  private final OutputStream output;
  private final boolean server;
  private final EmbeddedChannel codec;

  /** A request or a response. {@code trailers} is empty if there are none. */
  record Message(
      Http2FrameStream stream,
      List<HttpHeader> headers,
      ByteArrayOutputStream body,
      List<HttpHeader> trailers) {
    Message(Http2FrameStream stream) {
      this(stream, new ArrayList<>(), new ByteArrayOutputStream(), new ArrayList<>());
    }
  }

  Http2Connection(InputStream input, OutputStream output, Http2FrameCodecBuilder role) {
    this.input = input;
    this.output = output;
    server = role.isServer();
    codec = new EmbeddedChannel(role.build(), streams);
  }

  synchronized Http2FrameStream openStream() {
    return streams.newStream();
  }

  /** Returns the next message to complete. A client's reset stream, or the end of input, throws. */
  Message readMessage() throws IOException {
    Message message;
    while ((message = takeMessage()) == null) {
      int length = input.read(buffer);
      if (length < 0) {
        throw new EOFException("the peer closed the HTTP/2 connection");
      }
      decodeFrames(length);
    }
    return message;
  }

  synchronized void writeMessage(Message message) throws IOException {
    boolean hasBody = message.body.size() > 0;
    boolean hasTrailers = !message.trailers.isEmpty();
    writeHeaders(message.stream, message.headers, !hasBody && !hasTrailers);
    if (hasBody) {
      ByteBuf content = Unpooled.wrappedBuffer(message.body.toByteArray());
      writeFrame(new DefaultHttp2DataFrame(content, !hasTrailers).stream(message.stream));
    }
    if (hasTrailers) {
      writeHeaders(message.stream, message.trailers, true);
    }
    flushFrames();
  }

  private synchronized void decodeFrames(int length) throws IOException {
    try {
      codec.writeInbound(Unpooled.copiedBuffer(buffer, 0, length));
    } catch (Exception e) { // Netty rethrows checked exceptions undeclared.
      throw new IOException("malformed HTTP/2 frame", e);
    }
  }

  private synchronized @Nullable Message takeMessage() throws IOException {
    Message complete = null;
    for (Object frame; complete == null && (frame = codec.readInbound()) != null; ) {
      try {
        complete = applyFrame(frame);
      } finally {
        ReferenceCountUtil.release(frame);
      }
    }
    flushFrames();
    return complete;
  }

  /** Returns the message that {@code frame} completes, if any. */
  private @Nullable Message applyFrame(Object frame) throws IOException {
    if (frame instanceof Http2HeadersFrame headers) {
      Message message = partialMessages.computeIfAbsent(headers.stream(), Message::new);
      List<HttpHeader> section = message.headers.isEmpty() ? message.headers : message.trailers;
      for (Map.Entry<CharSequence, CharSequence> header : headers.headers()) {
        section.add(new HttpHeader(header.getKey().toString(), header.getValue().toString()));
      }
      return headers.isEndStream() ? partialMessages.remove(headers.stream()) : null;
    } else if (frame instanceof Http2DataFrame data) {
      Message message = partialMessages.computeIfAbsent(data.stream(), Message::new);
      message.body.writeBytes(ByteBufUtil.getBytes(data.content()));
      writeFrame(
          new DefaultHttp2WindowUpdateFrame(data.initialFlowControlledBytes())
              .stream(data.stream()));
      return data.isEndStream() ? partialMessages.remove(data.stream()) : null;
    } else if (frame instanceof Http2ResetFrame reset) {
      partialMessages.remove(reset.stream());
      if (!server) {
        throw new IOException("the service reset the stream with code " + reset.errorCode());
      }
    }
    return null;
  }

  private void writeHeaders(Http2FrameStream stream, List<HttpHeader> headers, boolean last) {
    Http2Headers block = new DefaultHttp2Headers(false);
    headers.forEach(header -> block.add(header.name(), header.value()));
    writeFrame(new DefaultHttp2HeadersFrame(block, last).stream(stream));
  }

  /** A write to a stream that the peer has cancelled fails, which needs no handling. */
  private void writeFrame(Object frame) {
    var unused = codec.write(frame);
  }

  private void flushFrames() throws IOException {
    codec.flush();
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (ByteBuf encoded; (encoded = codec.readOutbound()) != null; encoded.release()) {
      frames.writeBytes(ByteBufUtil.getBytes(encoded));
    }
    frames.writeTo(output);
  }
}
