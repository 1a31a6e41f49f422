package io.raceproof.agent.hook.reactornetty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.BodyCapture;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import java.io.EOFException;
import java.util.List;

/** Records one request and its response as they pass the pipeline. Confined to the event loop. */
final class RecordingHandler extends ChannelDuplexHandler {
  private final ReactorCall call;
  private boolean requestCopied = true;
  private boolean responseStarted;
  private boolean timedOut;
  private boolean reading;
  private boolean removed;

  RecordingHandler(ReactorCall call) {
    this.call = call;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    AgentRuntime.runGuarded(ReactorCall.LIBRARY, () -> recordRequest(message));
    var unused = context.write(message, promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    reading = true;
    try (Activation ignored = call.resumeContext()) {
      AgentRuntime.runGuarded(ReactorCall.LIBRARY, () -> recordResponse(message));
      if (!timedOut) {
        context.fireChannelRead(message);
        return;
      }
      ReferenceCountUtil.release(message);
      // Otherwise the timeout is an operator's or a blocking call's, which the sandbox expires.
      if (message instanceof HttpResponse
          && context.pipeline().get(ReadTimeoutHandler.class) != null) {
        context.fireExceptionCaught(ReadTimeoutException.INSTANCE);
      }
    } finally {
      reading = false;
      endIfRemoved();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!timedOut) {
      failResponse(new EOFException(), context::fireChannelInactive);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    failResponse(failure, () -> context.fireExceptionCaught(failure));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    removed = true;
    endIfRemoved();
  }

  /** {@link ConnectionSubscriber} handles a failure before the response, which may be retried. */
  private void failResponse(Throwable failure, Runnable propagation) {
    try (Activation ignored = call.resumeContext()) {
      if (responseStarted) {
        call.failCall(failure);
      }
      propagation.run();
    }
  }

  private void endIfRemoved() {
    if (removed && !reading && responseStarted) {
      call.getExchange().finish();
    }
  }

  private void recordRequest(Object message) {
    if (message instanceof HttpRequest request) {
      call.obtainExchange(request.headers()).getRequestBody().reset();
      String context = call.getExchange().admitContext();
      request
          .headers()
          .set(CausalContext.HEADER_NAME, context == null ? List.of() : List.of(context));
      call.getExchange()
          .writeBaggage(
              request.headers().getAll(Baggage.HEADER_NAME),
              value ->
                  request
                      .headers()
                      .set(Baggage.HEADER_NAME, value == null ? List.of() : List.of(value)));
    }
    BodyCapture body = call.getExchange().getRequestBody();
    if (message instanceof HttpContent chunk) {
      body.append(chunk.content().nioBuffers());
    } else if (message instanceof ByteBuf chunk) {
      body.append(chunk.nioBuffers());
    } else if (!(message instanceof HttpRequest)) {
      requestCopied = false; // A file region.
    }
    if (message instanceof LastHttpContent && requestCopied) {
      body.markEnd();
    }
  }

  private void recordResponse(Object message) {
    if (message instanceof HttpResponse response) {
      int status = response.status().code();
      if (status == 101) {
        AgentRuntime.getBackend().countUnwatched(ReactorCall.LIBRARY, "WebSocket");
      } else if (status < 200) {
        return;
      }
      responseStarted = true;
      timedOut =
          call.receiveResponse(status, response.headers())
              == ClientExchange.NextAction.THROW_TIMEOUT;
    }
    if (responseStarted && message instanceof HttpContent chunk) {
      call.getExchange().getResponseBody().append(chunk.content().nioBuffers());
      if (message instanceof LastHttpContent) {
        call.getExchange().finish();
      }
    }
  }
}
