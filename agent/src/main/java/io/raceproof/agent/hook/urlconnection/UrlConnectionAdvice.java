package io.raceproof.agent.hook.urlconnection;

import io.raceproof.agent.context.Call;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.agent.http.ResponseObserver;
import io.raceproof.agent.http.StreamObservers;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.MethodName;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.protocol.clock.CausalContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URL;
import org.jspecify.annotations.Nullable;

/** Records the calls of {@link HttpURLConnection}, on which its HTTPS variant is built too. */
final class UrlConnectionAdvice {
  private static final String CONNECTION = "sun.net.www.protocol.http.HttpURLConnection";
  private static final String TLS_CONNECTION =
      "sun.net.www.protocol.https.AbstractDelegateHttpsURLConnection";
  private static final WeakIdentityMap<HttpURLConnection, Progress> CALLS = new WeakIdentityMap<>();

  /** One connection's state. A connection is used by one thread at a time. */
  private static final class Progress {
    @Nullable ClientExchange exchange;
    @Nullable ResponseObserver observer;

    /** The JDK calls {@code getInputStream} from inside itself for a redirect or a challenge. */
    int inputDepth;
  }

  private UrlConnectionAdvice() {}

  @Before(
      type = {CONNECTION, TLS_CONNECTION},
      method = {"connect()", "getOutputStream", "getInputStream"})
  static void startCall(@This HttpURLConnection connection, @MethodName String methodName) {
    Progress existing = CALLS.get(connection);
    Progress progress = existing == null ? new Progress() : existing;
    if (methodName.equals("getInputStream")) {
      progress.inputDepth++;
    }
    if (existing != null) {
      return;
    }
    CALLS.put(connection, progress);
    Call call = Call.begin();
    if (call != null) {
      URL url = connection.getURL();
      String method = connection.getRequestMethod();
      String target =
          url.getHost() + ":" + (url.getPort() < 0 ? url.getDefaultPort() : url.getPort());
      progress.exchange =
          new ClientExchange(
              call,
              new RequestHead(
                  target,
                  connection.getDoOutput() && method.equals("GET") ? "POST" : method,
                  RequestHead.formatUri(url.getPath(), url.getQuery()),
                  HeaderCapture.of(connection.getRequestProperties())));
      progress.exchange.getRequestBody().markEnd();
      String context = progress.exchange.admitContext();
      if (context != null) {
        connection.setRequestProperty(CausalContext.HEADER_NAME, context);
      }
    }
  }

  /** OpenTelemetry's agent may replace the baggage after {@link #startCall}. */
  @Before(type = CONNECTION, method = "writeRequests")
  static void writeBaggage(
      @This HttpURLConnection connection, @Field("requests") Object messageHeader) {
    Progress progress = CALLS.get(connection);
    if (progress != null && progress.exchange != null) {
      PendingHeaders headers = new PendingHeaders(messageHeader);
      progress.exchange.writeBaggage(headers.listBaggage(), headers::setBaggage);
    }
  }

  @After(
      type = {CONNECTION, TLS_CONNECTION},
      method = {"connect()", "getOutputStream"})
  static void failCall(@This HttpURLConnection connection, @Thrown @Nullable Throwable failure) {
    Progress progress = CALLS.get(connection);
    if (failure != null && progress != null && progress.exchange != null) {
      progress.exchange.fail(failure);
    }
  }

  @After(type = CONNECTION, method = "getOutputStream")
  static void captureRequestBody(@This HttpURLConnection connection, @Return OutputStream body) {
    Progress progress = CALLS.get(connection);
    if (progress != null && progress.exchange != null) {
      StreamObservers.observeOutput(body, progress.exchange.getRequestBody());
    }
  }

  @After(type = CONNECTION, method = "getInputStream")
  static void receiveResponse(
      @This HttpURLConnection connection, @Thrown @Nullable Throwable failure) {
    Progress progress = CALLS.get(connection);
    if (progress == null || --progress.inputDepth > 0 || progress.exchange == null) {
      return;
    }
    // The getters below call getInputStream again, which repeats its outcome without any I/O.
    ClientExchange exchange = progress.exchange;
    progress.exchange = null;
    try {
      int status = connection.getResponseCode();
      if (exchange.consumeResponse(status, HeaderCapture.of(connection.getHeaderFields()))) {
        progress.observer = new ResponseObserver(exchange);
      }
    } catch (IOException | RuntimeException unanswered) {
      exchange.fail(failure == null ? unanswered : failure);
    }
  }

  @After(
      type = CONNECTION,
      method = {"getInputStream", "getErrorStream"})
  static @Nullable InputStream captureResponseBody(
      @This HttpURLConnection connection, @Return @Nullable InputStream body) {
    Progress progress = CALLS.get(connection);
    if (body == null || progress == null || progress.observer == null) {
      return body;
    }
    return StreamObservers.observeInput(body, progress.observer);
  }
}
