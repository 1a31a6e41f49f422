package io.raceproof.agent.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The opaque credentials in one request's headers, with their tokens. A service looks a session id
 * or API key up in a store, so the store's recorded keys and values need the header's token too.
 * Only {@link #replaceOccurrences} may be called once a {@link Redactor} holds the instance.
 */
public final class RequestCredentials {
  /** A shorter value could occur in unrelated data by chance. */
  private static final int MIN_LENGTH = 16;

  private static final int MAX_COUNT = 32;
  private static final String SEPARATORS = " ;,=\"";

  private final List<Credential> credentials = new ArrayList<>(2);

  @SuppressWarnings("ArrayRecordComponent")
  private record Credential(String secret, byte[] token) {}

  /** Adds the parts of a header's {@code value} that differ in its redacted form. */
  public void addHeader(String value, String redactedValue) {
    if (value.length() != redactedValue.length()) {
      return;
    }
    for (int start = 0, end = 0; end <= value.length() && credentials.size() < MAX_COUNT; end++) {
      if (end == value.length() || SEPARATORS.indexOf(value.charAt(end)) >= 0) {
        if (end - start >= MIN_LENGTH
            && !value.regionMatches(start, redactedValue, start, end - start)) {
          addCredential(
              value.substring(start, end),
              redactedValue.substring(start, end).getBytes(ISO_8859_1));
        }
        start = end + 1;
      }
    }
  }

  /** A value that the path names is an id, which other requests and services record unchanged. */
  public void removePathValues(String path) {
    credentials.removeIf(credential -> path.contains(credential.secret()));
  }

  boolean isEmpty() {
    return credentials.isEmpty();
  }

  /** Returns {@code redacted} with a token wherever {@code original} has a credential. */
  byte[] replaceOccurrences(byte[] original, byte[] redacted) {
    if (credentials.isEmpty() || original.length < MIN_LENGTH) {
      return redacted;
    }
    String text = new String(original, ISO_8859_1);
    byte[] result = redacted;
    for (Credential credential : credentials) {
      String secret = credential.secret();
      for (int index = text.indexOf(secret);
          index >= 0;
          index = text.indexOf(secret, index + secret.length())) {
        result = result == original ? original.clone() : result;
        System.arraycopy(credential.token(), 0, result, index, secret.length());
      }
    }
    return result;
  }

  private void addCredential(String secret, byte[] token) {
    if (!JsonWebTokens.isRedactedToken(token, 0, token.length)) {
      credentials.add(new Credential(secret, token));
    }
    String sessionId = CredentialHeaders.decodeSessionId(secret);
    if (sessionId != null) {
      credentials.add(new Credential(sessionId, Base64.getDecoder().decode(token)));
    }
  }
}
