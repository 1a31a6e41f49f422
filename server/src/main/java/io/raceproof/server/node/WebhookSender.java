package io.raceproof.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.cluster.Delivery;
import io.raceproof.protocol.cluster.WebhookPost;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.config.ServerConfiguration;
import io.raceproof.server.document.Labels;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts new, reopened and withdrawn reports to one URL. Until a 2xx response, each is retried with
 * its own backoff. Posts are a second apart, which is Slack's limit, and all wait for a {@code
 * Retry-After}. One thread at a time calls it.
 */
final class WebhookSender {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Logger LOG = LoggerFactory.getLogger(WebhookSender.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final long MAX_RETRY_SECONDS = 300;
  private static final Duration MIN_POST_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_RETRY_AFTER = Duration.ofHours(1);

  /** The subject of every post that is not about a finding. */
  private static final String NOTICE_SUBJECT = "";

  private final String apiUrl;
  private final WebhookState state;
  private final InstantSource clock;
  private final Map<String, Retry> retries = new HashMap<>();
  private final PostFailures failures = new PostFailures();
  private @Nullable HttpClient client;
  private Instant nextPostAt = Instant.MIN;

  private record Retry(long delaySeconds, Instant dueAt) {}

  /** Slack shows {@code text} and ignores the other fields. */
  private record Payload(String text, String url, Finding finding) {}

  /** Has no field {@code finding}, so that no receiver takes it for a report. */
  private record WithdrawalPayload(String text, String url, Finding withdrawnFinding) {}

  /** The receiver does not have the post. */
  private static final class RefusedPostException extends IOException {
    private static final long serialVersionUID = 1L;

    RefusedPostException(String message) {
      super(message);
    }
  }

  WebhookSender(String apiUrl, WebhookState state, InstantSource clock) {
    this.state = state;
    this.apiUrl = apiUrl;
    this.clock = clock;
  }

  void sendPosts(ServerConfiguration.Webhook webhook, List<WebhookPost> posts) throws IOException {
    Set<String> subjects =
        posts.stream()
            .map(post -> post.delivery().id())
            .collect(Collectors.toCollection(HashSet::new));
    subjects.add(NOTICE_SUBJECT);
    retries.keySet().retainAll(subjects);
    failures.retainSubjects(subjects);
    for (WebhookPost post : posts) {
      Delivery delivery = post.delivery();
      Retry retry = retries.get(delivery.id());
      if (retry != null && clock.instant().isBefore(retry.dueAt())) {
        continue;
      }
      if (!mayPost(webhook)) {
        return;
      }
      if (!replaceDelivery(post, post.previous(), delivery)) {
        continue;
      }
      try {
        sendPost(webhook, delivery.id(), delivery.id(), createPayload(webhook, post));
      } catch (IOException e) {
        long delaySeconds =
            retry == null ? 1 : Math.min(MAX_RETRY_SECONDS, 2 * retry.delaySeconds());
        retries.put(
            delivery.id(), new Retry(delaySeconds, clock.instant().plusSeconds(delaySeconds)));
        LOG.warn(
            "Cannot announce {} to {} ({}); retrying in {} s",
            post.finding().id(),
            webhook,
            e.toString(),
            delaySeconds);
        if (e instanceof RefusedPostException || e instanceof ConnectException) {
          replaceDelivery(post, delivery, post.previous());
        }
        continue;
      }
      replaceDelivery(post, delivery, delivery.withAcceptance());
    }
  }

  private boolean replaceDelivery(
      WebhookPost post, @Nullable Delivery expected, @Nullable Delivery replacement)
      throws IOException {
    return state.replaceDelivery(post.finding().id(), post.urlHash(), expected, replacement);
  }

  /** Returns a failure that is permanent or has lasted, or an empty string. */
  String describeFailure() {
    return failures.describeFailure(clock.instant());
  }

  private Record createPayload(ServerConfiguration.Webhook webhook, WebhookPost post) {
    Finding finding = post.finding();
    String url = getBaseUrl(webhook) + "/findings/" + finding.id();
    if (post.delivery().kind() == Delivery.Kind.REPORT) {
      return new Payload(formatText(finding, url), url, finding);
    }
    String text =
        escapeText("Report withdrawn: " + finding.summary() + "\nReason: " + finding.reason());
    return new WithdrawalPayload(text + "\n" + url, url, finding);
  }

  String getBaseUrl(ServerConfiguration.Webhook webhook) {
    return webhook.publicUrl().isEmpty() ? apiUrl : webhook.publicUrl();
  }

  /** The stored delay may be a former leader's. */
  boolean mayPost(ServerConfiguration.Webhook webhook) throws IOException {
    return !clock.instant().isBefore(nextPostAt) && state.getPostDelay(hashUrl(webhook)).isZero();
  }

  private static long hashUrl(ServerConfiguration.Webhook webhook) {
    return webhook.toRoute().urlHash();
  }

  /** Requires {@link #mayPost}. Throws unless the response has a 2xx status. */
  void postPayload(ServerConfiguration.Webhook webhook, String deliveryId, Record payload)
      throws IOException {
    sendPost(webhook, NOTICE_SUBJECT, deliveryId, payload);
  }

  private void sendPost(
      ServerConfiguration.Webhook webhook, String subject, String deliveryId, Record payload)
      throws IOException {
    byte[] body = Json.encodeValue(payload);
    String timestamp = Long.toString(clock.instant().getEpochSecond());
    HttpRequest.Builder request =
        HttpRequest.newBuilder(webhook.url())
            .timeout(REQUEST_TIMEOUT)
            .header("Content-Type", "application/json")
            .header("Raceproof-Timestamp", timestamp)
            .header("Raceproof-Delivery", deliveryId)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (!webhook.secret().isEmpty()) {
      request.header(
          "Raceproof-Signature", "sha256=" + computeSignature(webhook.secret(), timestamp, body));
    }
    if (client == null) {
      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .connectTimeout(REQUEST_TIMEOUT)
              .build();
    }
    Duration delay = Duration.ZERO;
    try {
      failures.recordMissingResponse(subject, clock.instant());
      HttpResponse<InputStream> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      failures.recordStatus(subject, response.statusCode(), clock.instant());
      if (response.statusCode() / 100 == 2) {
        failures.recordStatus(NOTICE_SUBJECT, response.statusCode(), clock.instant());
      }
      response.body().close();
      delay =
          response
              .headers()
              .firstValue("Retry-After")
              .map(this::parseRetryAfter)
              .map(requested -> Collections.min(List.of(requested, MAX_RETRY_AFTER)))
              .orElse(Duration.ZERO);
      if (delay.compareTo(MIN_POST_INTERVAL) > 0) {
        state.savePostDelay(hashUrl(webhook), delay);
      }
      if (response.statusCode() / 100 != 2) {
        String message = "HTTP status " + response.statusCode();
        // Any other server error may follow the post's processing.
        throw response.statusCode() < 500 || response.statusCode() == 503
            ? new RefusedPostException(message)
            : new IOException(message);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a webhook request");
    } finally {
      // A post without a response counts toward the receiver's rate limit too.
      nextPostAt = clock.instant().plus(Collections.max(List.of(delay, MIN_POST_INTERVAL)));
    }
  }

  /** {@code value} is a number of seconds or an HTTP date. Anything else requests no delay. */
  private Duration parseRetryAfter(String value) {
    try {
      return value.matches("\\d{1,18}")
          ? Duration.ofSeconds(Long.parseLong(value))
          : Duration.between(
              clock.instant(), DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from));
    } catch (DateTimeParseException malformed) {
      return Duration.ZERO;
    }
  }

  private static String formatText(Finding finding, String url) {
    String owners =
        finding.owners().isEmpty() ? "" : "\nOwners: " + String.join(", ", finding.owners());
    String text =
        "Race confirmed: "
            + finding.summary()
            + "\nSeverity: "
            + Labels.formatName(finding.severity())
            + "\nServices: "
            + String.join(", ", finding.services())
            + owners;
    return escapeText(text) + "\n" + url;
  }

  /** Escapes Slack's three control characters, so that a name cannot form a link or a mention. */
  static String escapeText(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  private static String computeSignature(String secret, String timestamp, byte[] body) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      mac.update((timestamp + ".").getBytes(UTF_8));
      return HexFormat.of().formatHex(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no HmacSHA256", e);
    }
  }
}
