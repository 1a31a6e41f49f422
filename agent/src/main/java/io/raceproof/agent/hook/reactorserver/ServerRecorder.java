package io.raceproof.agent.hook.reactorserver;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.Resumption;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Records a connection's requests and responses as they pass the pipeline, one exchange at a time.
 * Confined to the event loop.
 */
final class ServerRecorder extends ChannelDuplexHandler {
  private static final String LIBRARY = "reactor-netty-server";

  private @Nullable Exchange current;

  private static final class Exchange {
    final ServerExchange recording;
    final AsyncContext context;
    boolean responseEnded;

    Exchange(ServerExchange recording) {
      this.recording = recording;
      context = AsyncContext.createForEntry(recording.getTask());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext channel, Object message) {
    AgentRuntime.runGuarded(LIBRARY, () -> recordRequest(channel, message));
    Exchange exchange = current;
    // A pipelined request starts inside the callbacks of the previous one.
    try (Activation ignored =
        exchange == null ? Tracer.activateWorker(null) : exchange.context.activate()) {
      channel.fireChannelRead(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext channel, Object message, ChannelPromise promise) {
    Exchange exchange = current;
    if (exchange != null && !exchange.responseEnded) {
      AgentRuntime.runGuarded(LIBRARY, () -> recordResponse(channel, exchange, message));
    }
    var unused = channel.write(message, promise);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext channel) {
    AgentRuntime.runGuarded(LIBRARY, () -> endExchange(current));
  }

  private void recordRequest(ChannelHandlerContext channel, Object message) {
    if (message instanceof HttpRequest request) {
      endExchange(current);
      if (AgentRuntime.getBackend().isEnabled()) {
        int port =
            channel.channel().localAddress() instanceof InetSocketAddress address
                ? address.getPort()
                : 0;
        current =
            new Exchange(
                new ServerExchange(
                    new RequestHead(
                        ":" + port,
                        request.method().name(),
                        request.uri(),
                        captureHeaders(request.headers()))));
      }
    }
    Exchange exchange = current;
    if (exchange != null && message instanceof HttpContent chunk) {
      exchange.recording.getRequestBody().append(chunk.content().nioBuffers());
      // After the response, the server drops every chunk but the last.
      if (message instanceof LastHttpContent && !exchange.responseEnded) {
        exchange.recording.getRequestBody().markEnd();
      }
    }
  }

  private void recordResponse(ChannelHandlerContext channel, Exchange exchange, Object message) {
    ServerExchange recording = exchange.recording;
    if (message instanceof HttpResponse response) {
      int status = response.status().code();
      if (status == 101) {
        AgentRuntime.getBackend().countUnwatched(LIBRARY, "WebSocket");
      } else if (status < 200) {
        return;
      }
      recordHead(exchange, status, response.headers());
    }
    if (message instanceof HttpContent chunk) {
      recording.getResponseBody().append(chunk.content().nioBuffers());
    } else if (message instanceof ByteBuf chunk) {
      recording.getResponseBody().append(chunk.nioBuffers());
    }
    if (message instanceof LastHttpContent && recording.hasResponded()) {
      exchange.responseEnded = true;
      if (recording.getRequestBody().isComplete()) {
        endExchange(exchange);
      } else {
        // The decoder may already hold the rest of the request.
        channel
            .executor()
            .execute(() -> AgentRuntime.runGuarded(LIBRARY, () -> endExchange(exchange)));
      }
    }
  }

  /** A write from another thread arrives without a context, or inside that of another request. */
  private static void recordHead(Exchange exchange, int status, HttpHeaders headers) {
    try (Resumption ignored = exchange.context.resumeWithSignal()) {
      exchange.recording.respond(
          status,
          captureHeaders(headers),
          (name, value) -> headers.set(name, value == null ? List.of() : List.of(value)));
    }
  }

  private void endExchange(@Nullable Exchange exchange) {
    if (exchange != null && exchange == current) {
      current = null;
      exchange.context.terminate();
      exchange.recording.complete();
    }
  }

  private static HeaderCapture captureHeaders(HttpHeaders headers) {
    HeaderCapture capture = new HeaderCapture();
    headers.forEach(header -> capture.add(header.getKey(), header.getValue()));
    return capture;
  }
}
