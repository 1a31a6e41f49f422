package io.raceproof.server.cli;

import io.raceproof.server.security.Credentials;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --credentials} option. */
final class CredentialsOption {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:RACEPROOF_CREDENTIALS}",
      description = "Use TLS and the tokens in DIR. Default: $RACEPROOF_CREDENTIALS.")
  @Nullable Path directory;

  @Nullable Credentials getCredentials() {
    return directory == null || directory.toString().isEmpty() ? null : new Credentials(directory);
  }

  /** Returns the API URL of {@code [scheme://]host[:port]}. */
  URI parseApiUrl(String address) {
    String text = address.strip();
    try {
      URI url =
          new URI(
              text.contains("://")
                  ? text
                  : (getCredentials() == null ? "http://" : "https://") + text);
      String scheme = url.getScheme().toLowerCase(Locale.ROOT);
      if (url.getHost() != null
          && url.getPort() <= 65535
          && (scheme.equals("http") || scheme.equals("https"))) {
        int port =
            url.getPort() < 0 && !text.contains("://")
                ? NodeCommand.DEFAULT_API_PORT
                : url.getPort();
        return new URI(
            scheme, null, url.getHost(), port, url.getPath().replaceFirst("/+$", ""), null, null);
      }
      throw new URISyntaxException(text, "expected HOST, HOST:PORT or an http or https URL");
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("invalid address '" + address + "': " + e.getReason(), e);
    }
  }
}
