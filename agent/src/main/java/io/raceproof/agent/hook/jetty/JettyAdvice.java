package io.raceproof.agent.hook.jetty;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.http.ServerExchange.Dispatch;
import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.util.Objects;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.HttpChannel;
import org.eclipse.jetty.server.HttpStream;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** Records the exchanges of Jetty 12, below all of its servlet environments. */
final class JettyAdvice {
  private static final String INVOKER =
      "org.eclipse.jetty.server.internal.HttpChannelState$HandlerInvoker";
  private static final String EE10_CHANNEL = "org.eclipse.jetty.ee10.servlet.ServletChannel";
  private static final String EE11_CHANNEL = "org.eclipse.jetty.ee11.servlet.ServletChannel";
  private static final String STREAM = "org.eclipse.jetty.server.HttpStream";
  private static final WeakIdentityMap<Request, ServerExchange> EXCHANGES = new WeakIdentityMap<>();

  /** The stream whose unread body this thread is discarding. */
  private static final ThreadLocal<CapturingStream> DISCARDING = new ThreadLocal<>();

  private JettyAdvice() {}

  @Before(type = INVOKER, method = "run")
  static @Nullable Dispatch startExchange(@Field("this$0") HttpChannel channel) {
    Request request = channel.getRequest();
    if (request == null || !AgentRuntime.getBackend().isEnabled()) {
      return null;
    }
    HttpURI uri = request.getHttpURI();
    ServerExchange exchange =
        new ServerExchange(
            new RequestHead(
                ":" + Request.getLocalPort(request),
                request.getMethod(),
                RequestHead.formatUri(
                    Objects.requireNonNullElse(uri.getPath(), ""), uri.getQuery()),
                CapturingStream.captureHeaders(request.getHeaders())));
    Response response = (Response) Reflection.invokeGetter(channel, "getResponse");
    request.addHttpStreamWrapper(
        stream -> new CapturingStream(stream, exchange, Objects.requireNonNull(response)));
    EXCHANGES.put(request, exchange);
    return exchange.enterDispatch();
  }

  @Before(
      type = {EE10_CHANNEL, EE11_CHANNEL},
      method = "handle()")
  static @Nullable Dispatch resumeExchange(@Field("_request") @Nullable Request request) {
    ServerExchange exchange = request == null ? null : EXCHANGES.get(Request.unWrap(request));
    return exchange == null ? null : exchange.enterDispatch();
  }

  @After(
      type = {INVOKER, EE10_CHANNEL, EE11_CHANNEL},
      method = {"run", "handle()"})
  static void exitDispatch(
      @State @Nullable Dispatch dispatch, @Thrown @Nullable Throwable failure) {
    if (dispatch != null) {
      dispatch.close();
    }
  }

  @Before(type = STREAM + "$Wrapper", method = "consumeAvailable")
  static void beginDiscarding(@This Object stream) {
    if (stream instanceof CapturingStream capturing) {
      DISCARDING.set(capturing);
    }
  }

  @After(type = STREAM + "$Wrapper", method = "consumeAvailable")
  static void endDiscarding(@Thrown @Nullable Throwable failure) {
    DISCARDING.remove();
  }

  /** Jetty discards an ignored body by reading from the innermost {@code stream}. */
  @Before(
      type = STREAM,
      method = "consumeAvailable(Lorg/eclipse/jetty/server/HttpStream;",
      optional = true,
      replaceArgument = 0)
  static HttpStream captureUnreadBody(@Argument(0) HttpStream stream) {
    CapturingStream outer = DISCARDING.get();
    return outer == null ? stream : outer.wrapInner(stream);
  }
}
