package io.raceproof.server.rpc;

import io.raceproof.controller.raft.PeerMethod;
import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.concurrent.DaemonThreads;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.security.TokenKind;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP client for the API of nodes. An error response becomes the exception that {@link
 * ApiError} assigns to its status; a missing response becomes a {@link ConnectException}.
 * Thread-safe.
 *
 * <p>A TLS handshake costs a server more than most requests do. So connections are kept between
 * bursts, a request that times out keeps its connection until the late response has arrived, and a
 * {@link ConnectionGate} spaces new ones.
 */
public final class NodeClient implements PeerTransport {
  /** The path prefix of requests between controllers. */
  public static final String RAFT_PATH = "/internal/raft/";

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Blocking socket I/O ignores interrupts and has no write timeout, so callers wait on a future.
   */
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(task -> DaemonThreads.createThread("node-client", task));

  /** How long a connection still waits for a response after its request's timeout. */
  private static final Duration LINGER_TIMEOUT = Duration.ofMinutes(1);

  /** Exceeds {@link #CONNECT_TIMEOUT}, so only a peer that delays its handshake reaches it. */
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(3);

  /** Collectors come and go, and a forgotten gate only spaces its next connections again. */
  private static final int MAX_GATE_COUNT = 4096;

  static {
    // The defaults are 5 idle connections for each server, and 5 s. Nodes close them after 300 s.
    System.getProperties().putIfAbsent("http.maxConnections", "" + ConnectionGate.MAX_IDLE_COUNT);
    System.getProperties()
        .putIfAbsent("http.keepAlive.time.server", "" + ConnectionGate.IDLE_TIMEOUT.toSeconds());
  }

  private final @Nullable SSLSocketFactory tlsSockets;
  private final String token;
  private final Map<Route, ConnectionGate> gates = new ConcurrentHashMap<>();

  /**
   * Each kind of urgent request, such as a heartbeat or one of Raft's, waits for no other kind's
   * connection. All others have an empty {@code urgentPath}.
   */
  private record Route(String baseUrl, String urgentPath) {}

  /** {@code body} is empty for a request without one. */
  public record Request(String method, String path, Bytes body, Duration timeout) {
    public static Request get(String path, Duration timeout) {
      return new Request("GET", path, Bytes.EMPTY, timeout);
    }

    public static Request post(String path, byte[] body, Duration timeout) {
      return new Request("POST", path, Bytes.wrap(body), timeout);
    }
  }

  /** Presents the token of {@code kind} if {@code credentials} is not null. */
  public NodeClient(@Nullable Credentials credentials, TokenKind kind) {
    token = credentials == null ? "" : credentials.readToken(kind);
    tlsSockets = credentials == null ? null : credentials.createClientContext().getSocketFactory();
  }

  @Override
  public byte[] sendRequest(String address, PeerMethod method, byte[] request, Duration timeout)
      throws IOException {
    try {
      return startRequest(
              address,
              Request.post(RAFT_PATH + Json.formatEnum(method), request, timeout),
              /* urgent= */ !method.isBlobMethod())
          .awaitResponse(timeout);
    } catch (IllegalArgumentException | NoSuchElementException e) {
      throw new IOException(address + " rejected " + method + ": " + e.getMessage(), e);
    }
  }

  public byte[] sendRequest(String baseUrl, Request request) throws IOException {
    return startRequest(baseUrl, request, /* urgent= */ false).awaitResponse(request.timeout());
  }

  Exchange startRequest(String baseUrl, Request request, boolean urgent) throws IOException {
    if (baseUrl.startsWith("https:") == token.isEmpty()) {
      throw new IllegalArgumentException(
          baseUrl
              + (token.isEmpty()
                  ? " uses TLS, so it needs --credentials"
                  : " does not use TLS, so no token is sent to it; use https or omit --credentials"));
    }
    if (gates.size() > MAX_GATE_COUNT) {
      gates.clear();
    }
    Exchange exchange =
        new Exchange(
            baseUrl,
            prepareConnection(baseUrl, request),
            gates.computeIfAbsent(
                new Route(baseUrl, urgent ? request.path() : ""),
                unused -> new ConnectionGate(SETUP_TIMEOUT)));
    THREADS.execute(() -> exchange.sendRequest(request));
    return exchange;
  }

  /** A request in progress. Its caller must await its response or abandon it. */
  static final class Exchange {
    private final String baseUrl;
    private final HttpURLConnection connection;
    private final CompletableFuture<Response> response = new CompletableFuture<>();

    private final ConnectionGate gate;
    private volatile boolean abandoned;

    private Exchange(String baseUrl, HttpURLConnection connection, ConnectionGate gate) {
      this.baseUrl = baseUrl;
      this.connection = connection;
      this.gate = gate;
    }

    private void sendRequest(Request request) {
      try {
        response.complete(exchangeThroughGate(request));
      } catch (IOException | InterruptedException | RuntimeException e) {
        response.completeExceptionally(e);
      }
    }

    private Response exchangeThroughGate(Request request) throws IOException, InterruptedException {
      ConnectionGate.Permit permit = gate.acquirePermit(() -> abandoned);
      if (permit == null) {
        throw new ConnectException("no connection to " + baseUrl + " was free in time");
      }
      boolean answered = false;
      try {
        connection.connect();
        gate.recordConnection(permit);
        Response result = exchangeMessages(connection, request);
        answered = true;
        return result;
      } finally {
        gate.releasePermit(permit, answered);
      }
    }

    String getBaseUrl() {
      return baseUrl;
    }

    /** Passes this exchange to {@code listener} once it has a response or has failed. */
    void addListener(Consumer<Exchange> listener) {
      var unused = response.whenComplete((result, failure) -> listener.accept(this));
    }

    byte[] awaitResponse(Duration timeout) throws IOException {
      try {
        Response result = response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        if (result.status() / 100 != 2) {
          ApiError.throwException(baseUrl, result.status(), result.body().unwrap());
        }
        return result.body().unwrap();
      } catch (ExecutionException e) {
        throw new ConnectException(
            "cannot reach "
                + baseUrl
                + (e.getCause() instanceof ConnectException ? "" : " (" + e.getCause() + ")"));
      } catch (TimeoutException e) {
        throw new ConnectException(describeTimeout(timeout));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted during a request to " + baseUrl);
      } finally {
        abandonRequest();
      }
    }

    String describeTimeout(Duration timeout) {
      return baseUrl + " did not answer within " + timeout.toSeconds() + " s";
    }

    /** Closes the connection unless the response arrives within {@link #LINGER_TIMEOUT}. */
    void abandonRequest() {
      if (!response.isDone()) {
        abandoned = true;
        gate.wakeWaiters();
        CompletableFuture.delayedExecutor(LINGER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS, THREADS)
            .execute(
                () -> {
                  if (!response.isDone()) {
                    connection.disconnect();
                  }
                });
      }
    }
  }

  private HttpURLConnection prepareConnection(String baseUrl, Request request) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create(baseUrl + request.path()).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tlsSockets);
    }
    connection.setRequestMethod(request.method());
    connection.setDoOutput(request.method().equals("POST") || request.method().equals("PUT"));
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
    connection.setReadTimeout((int) request.timeout().plus(LINGER_TIMEOUT).toMillis());
    connection.setRequestProperty("Content-Type", "application/octet-stream");
    if (!token.isEmpty()) {
      connection.setRequestProperty("Authorization", "Bearer " + token);
    }
    return connection;
  }

  private static Response exchangeMessages(HttpURLConnection connection, Request request)
      throws IOException {
    if (connection.getDoOutput()) {
      connection.getOutputStream().write(request.body().unwrap());
    }
    int status = connection.getResponseCode();
    try (InputStream body =
        status >= 400 ? connection.getErrorStream() : connection.getInputStream()) {
      byte[] bytes = body == null ? new byte[0] : body.readAllBytes();
      if (bytes.length < connection.getContentLengthLong()) {
        throw new EOFException("the response ended after " + bytes.length + " bytes");
      }
      return new Response(status, Bytes.wrap(bytes));
    }
  }

  private record Response(int status, Bytes body) {}
}
