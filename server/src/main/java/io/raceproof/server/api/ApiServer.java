package io.raceproof.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.Javalin;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.util.JavalinException;
import io.raceproof.collector.Collector;
import io.raceproof.controller.Controller;
import io.raceproof.protocol.clock.PauseDetector;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.concurrent.PeriodicTask;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.report.ReportFormat;
import io.raceproof.server.rpc.ApiError;
import io.raceproof.server.rpc.ControlClient;
import io.raceproof.server.security.Credentials;
import io.raceproof.server.ui.ErrorPage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP port: the public API, the web UI, metrics, and the traffic between nodes.
 * Thread-safe.
 */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final long IDLE_TIMEOUT_MILLIS = 300_000;
  private static final int MAX_HANDSHAKE_COUNT =
      Math.max(3, Runtime.getRuntime().availableProcessors());

  /** The default of 50 drops the connections of a fleet that turns to a new leader. */
  private static final int ACCEPT_QUEUE_SIZE = 1024;

  private static final Pattern MACHINE_PATH =
      Pattern.compile("/(api/.*|internal/.*|metrics|readyz)");

  private final Javalin javalin;
  private final PeriodicTask pauseTicker;

  /**
   * What the routes serve.
   *
   * @param controller null without the controller role
   */
  public record Backend(
      ControlClient control,
      @Nullable Controller controller,
      Supplier<Optional<Collector>> collector,
      ReaderSource readers,
      ConfigurationSource configuration,
      BooleanSupplier readiness) {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(8);

    /** Returns a controller interface whose calls wait for an election in progress. */
    <T> T getLeader(Class<T> type) {
      return control.createProxy(type, LEADER_TIMEOUT);
    }

    Collector requireCollector() throws IOException {
      return collector.get().orElseThrow(() -> new IOException("this node runs no collector"));
    }

    Controller requireController() {
      if (controller == null) {
        throw new IllegalArgumentException("this node does not have the controller role");
      }
      return controller;
    }
  }

  /** Starts listening: with TLS and tokens if {@code credentials} is not null. */
  public ApiServer(InetSocketAddress address, @Nullable Credentials credentials, Backend backend)
      throws IOException {
    AccessControl accessControl = new AccessControl(credentials);
    SSLContext tlsContext = credentials == null ? null : credentials.createNodeContext();
    PauseDetector pauses = new PauseDetector(System::nanoTime);
    var revisions = new CommandRevisions(backend.getLeader(RevisionSource.class), pauses);
    javalin =
        Javalin.create(
            config -> {
              config.startup.showJavalinBanner = false;
              config.startup.showOldJavalinVersionWarning = false;
              config.startup.startupWatcherEnabled = false;
              config.http.maxRequestSize = CompressedJson.MAX_DECOMPRESSED_BYTES;
              config.jetty.port = address.getPort();
              config.jetty.addConnector(
                  (server, http) -> {
                    ServerConnector connector = createConnector(server, http, tlsContext);
                    connector.setHost(address.getAddress().getHostAddress());
                    connector.setPort(address.getPort());
                    connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
                    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
                    return connector;
                  });
              config.routes.beforeMatched(accessControl::checkRequest);
              config.routes.exception(
                  HttpResponseException.class,
                  (e, context) -> sendError(context, e.getStatus(), e));
              config.routes.exception(
                  Exception.class, (e, context) -> sendError(context, ApiError.getStatus(e), e));
              revisions.addRoutes(config.routes);
              new FindingRoutes(backend, revisions, credentials).addRoutes(config.routes);
              new DecisionRoutes(backend, revisions).addRoutes(config.routes);
              new ClusterRoutes(backend, revisions).addRoutes(config.routes);
              new NodeRoutes(backend).addRoutes(config.routes);
            });
    try {
      javalin.start();
    } catch (JavalinException e) {
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + e.getMessage(),
          e);
    }
    pauseTicker =
        PeriodicTask.start("pause-detector", PauseDetector.TICK_INTERVAL, pauses::recordTick);
  }

  private static ServerConnector createConnector(
      Server server, HttpConfiguration http, @Nullable SSLContext tlsContext) {
    if (tlsContext == null) {
      return new ServerConnector(server, 1, 1, new HttpConnectionFactory(http));
    }
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(tlsContext);
    // Health probes address a pod by an IP address that the certificate does not name.
    http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    return new ServerConnector(
        server,
        1,
        1,
        new HandshakeQueue(tls, MAX_HANDSHAKE_COUNT),
        new HttpConnectionFactory(http));
  }

  static void sendPage(Context context, String page) {
    context.contentType(ReportFormat.HTML.getContentType()).result(page.getBytes(UTF_8));
  }

  static void sendJson(Context context, Object value) {
    context.contentType("application/json").result(Json.encodeValue(value));
  }

  /** Sends {@code value} as JSON, or as text if the request has {@code format=text}. */
  static <T> void sendJsonOrText(Context context, T value, Function<T, String> renderText) {
    switch (Objects.requireNonNullElse(context.queryParam("format"), "json")) {
      case "json" -> sendJson(context, value);
      case "text" ->
          context
              .contentType(ReportFormat.TEXT.getContentType())
              .result(renderText.apply(value).getBytes(UTF_8));
      default ->
          throw new IllegalArgumentException(
              "unknown format '" + context.queryParam("format") + "'; expected json or text");
    }
  }

  private static void sendError(Context context, int status, Exception exception) {
    if (status == 500) {
      LOG.error("{} {} failed", context.method(), context.path(), exception);
    }
    String message = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    // Accept does not identify a browser, because HttpURLConnection also prefers HTML.
    if ("navigate".equals(context.header("Sec-Fetch-Mode"))
        || !MACHINE_PATH.matcher(context.path()).matches()) {
      sendPage(context.status(status), ErrorPage.renderPage(status, message));
    } else {
      sendJson(context.status(status), new ApiError(message));
    }
  }

  @Override
  public void close() {
    pauseTicker.close();
    javalin.stop();
  }
}
