package io.raceproof.server.config;

import io.raceproof.protocol.cluster.WebhookRoute;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Severity;
import java.net.URI;
import java.util.List;

/**
 * A configuration file with those that it includes. Only {@code configuration} is passed into
 * sandboxes.
 *
 * @param traceUrl a link into the tracing system, with {@link #TRACE_ID_PLACEHOLDER}; may be empty
 */
public record ServerConfiguration(
    Configuration configuration, List<Webhook> webhooks, String traceUrl) {
  public static final String TRACE_ID_PLACEHOLDER = "{trace_id}";

  /**
   * A receiver of new reports.
   *
   * @param secret the key of the signature; empty to send none
   * @param publicUrl the base of links to findings; empty for the sending node's API URL
   * @param owners the teams whose reports it gets; empty for all reports
   */
  public record Webhook(
      URI url, String secret, String publicUrl, Severity minSeverity, List<String> owners) {
    public Webhook(URI url, String secret, String publicUrl, Severity minSeverity) {
      this(url, secret, publicUrl, minSeverity, List.of());
    }

    public WebhookRoute toRoute() {
      return new WebhookRoute(Hashing.hashText(url.toString()), minSeverity, owners);
    }

    /** Omits the path and the secret, which are both credentials. */
    @Override
    public String toString() {
      return url.getHost();
    }
  }
}
