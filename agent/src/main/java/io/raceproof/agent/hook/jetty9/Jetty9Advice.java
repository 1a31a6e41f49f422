package io.raceproof.agent.hook.jetty9;

import static io.raceproof.agent.util.Reflection.invokeGetter;
import static io.raceproof.agent.util.Reflection.requireProperty;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ServerExchange;
import io.raceproof.agent.http.ServerExchange.Dispatch;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records the exchanges of Jetty 9.4 to 11. It uses reflection, because these versions share their
 * class names with Jetty 12, against which the agent is compiled.
 */
final class Jetty9Advice {
  private static final String CHANNEL = "org.eclipse.jetty.server.HttpChannel";

  /** By channel, which serves one request at a time. */
  private static final WeakIdentityMap<Object, ServerExchange> EXCHANGES = new WeakIdentityMap<>();

  private Jetty9Advice() {}

  @Before(
      type = CHANNEL,
      method = "onRequest(Lorg/eclipse/jetty/http/MetaData$Request;)V",
      optional = true)
  static void startExchange(@This Object channel, @Argument(0) Object head) {
    if (AgentRuntime.getBackend().isEnabled()
        && invokeGetter(channel, "getLocalAddress") instanceof InetSocketAddress address) {
      String uri = String.valueOf(invokeGetter(requireProperty(head, "getURI"), "getPathQuery"));
      String method = (String) requireProperty(head, "getMethod");
      EXCHANGES.put(
          channel,
          new ServerExchange(
              new RequestHead(
                  ":" + address.getPort(),
                  method,
                  uri,
                  captureHeaders(requireProperty(head, "getFields")))));
    }
  }

  @Before(type = CHANNEL, method = "handle()", optional = true)
  static @Nullable Dispatch enterDispatch(@This Object channel) {
    ServerExchange exchange = EXCHANGES.get(channel);
    return exchange == null ? null : exchange.enterDispatch();
  }

  @After(type = CHANNEL, method = "handle()", optional = true)
  static void exitDispatch(
      @State @Nullable Dispatch dispatch, @Thrown @Nullable Throwable failure) {
    if (dispatch != null) {
      dispatch.close();
    }
  }

  @Before(type = CHANNEL, method = "onContent(", optional = true)
  static void captureContent(@This Object channel, @Argument(0) Object content) {
    ServerExchange exchange = EXCHANGES.get(channel);
    if (exchange != null && (Boolean) requireProperty(content, "hasContent")) {
      exchange.getRequestBody().append((ByteBuffer) requireProperty(content, "getByteBuffer"));
    }
  }

  @Before(type = CHANNEL, method = "onContentComplete", optional = true)
  static void endContent(@This Object channel) {
    ServerExchange exchange = EXCHANGES.get(channel);
    if (exchange != null) {
      exchange.getRequestBody().markEnd();
    }
  }

  @Before(
      type = CHANNEL,
      optional = true,
      method = "sendResponse(Lorg/eclipse/jetty/http/MetaData$Response;Ljava/nio/ByteBuffer;ZLorg/")
  static void captureResponse(
      @This Object channel,
      @Field("_response") Object response,
      @Argument(0) @Nullable Object explicitHead,
      @Argument(1) @Nullable ByteBuffer content,
      @Argument(2) boolean last) {
    ServerExchange exchange = EXCHANGES.get(channel);
    int status =
        (Integer) requireProperty(explicitHead == null ? response : explicitHead, "getStatus");
    if (exchange == null || status < 200) {
      return;
    }
    if (!exchange.hasResponded()) {
      Object fields = requireProperty(response, "getHttpFields");
      exchange.respond(
          status, captureHeaders(fields), (name, value) -> putField(fields, name, value));
    }
    if (content != null) {
      exchange.getResponseBody().append(content);
    }
    if (last) {
      exchange.endResponse();
    }
  }

  @Before(type = CHANNEL, method = "onCompleted", optional = true)
  static void completeExchange(@This Object channel) {
    ServerExchange exchange = EXCHANGES.get(channel);
    if (exchange != null) {
      if (!exchange.getRequestBody().isComplete()) {
        // Parses the part of an ignored body that has arrived, without blocking.
        invokeGetter(
            requireProperty(requireProperty(channel, "getRequest"), "getHttpInput"), "available");
      }
      EXCHANGES.remove(channel);
      exchange.complete();
    }
  }

  private static HeaderCapture captureHeaders(Object fields) {
    HeaderCapture capture = new HeaderCapture();
    for (Object field : (Iterable<?>) fields) {
      capture.add(
          (String) requireProperty(field, "getName"),
          Objects.toString(invokeGetter(field, "getValue"), ""));
    }
    return capture;
  }

  private static void putField(Object fields, String name, @Nullable String value) {
    try {
      fields.getClass().getMethod("put", String.class, String.class).invoke(fields, name, value);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("cannot add a header to " + fields.getClass(), failure);
    }
  }
}
