package io.raceproof.server.config;

import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.finding.Severity;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** A configuration file. Only {@code configuration} is passed into sandboxes. */
public record ServerConfiguration(Configuration configuration, @Nullable Webhook webhook) {
  static final ServerConfiguration EMPTY = new ServerConfiguration(Configuration.EMPTY, null);

  /**
   * The receiver of new reports.
   *
   * @param secret the key of the signature; empty to send none
   * @param publicUrl the base of links to findings; empty for the sending node's API URL
   */
  public record Webhook(URI url, String secret, String publicUrl, Severity minSeverity) {
    /** Omits the path and the secret, which are both credentials. */
    @Override
    public String toString() {
      return url.getHost();
    }
  }
}
