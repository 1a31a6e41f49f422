package io.raceproof.agent.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The opaque credentials that one entry has received or issued so far, with their tokens. A service
 * stores and looks up a session id or API key, so the store's keys and values need its token too.
 * Thread-safe.
 */
public final class EntryCredentials {

  /** A shorter value could occur in unrelated data by chance. */
  private static final int MIN_LENGTH = 16;

  private static final int MAX_COUNT = 64;
  private static final String SEPARATORS = " ;,=\"&:\\";

  private final String path;

  /** If not null, this instance belongs to no entry and passes its credentials on. */
  private final @Nullable FetchedCredentials fetched;

  private volatile List<Credential> credentials = List.of();

  /** Where a credential was found. */
  public enum Source {
    REQUEST_HEADER,
    RESPONSE_HEADER,
    /** A field named like a token, whose value may also be a counter. */
    FIELD
  }

  /** {@code secret} and {@code token} have equal lengths, and one character for each byte. */
  record Credential(String secret, String token, Source source) {}

  /** A value that {@code path} contains is an id, which other requests record unchanged. */
  EntryCredentials(String path) {
    this.path = path;
    fetched = null;
  }

  /** Creates the instance for work outside any entry. */
  EntryCredentials(FetchedCredentials fetched) {
    this.fetched = fetched;
    path = "";
  }

  /** Adds the parts of a header's {@code value} that differ in its redacted form. */
  public void addHeader(String value, String redactedValue, Source source) {
    if (value.length() == redactedValue.length()) {
      byte[] redacted = redactedValue.getBytes(ISO_8859_1);
      addDifferences(value.getBytes(ISO_8859_1), redacted, source, redacted);
    }
  }

  /**
   * Adds the credentials among the parts in which {@code tokenized} differs from {@code original}.
   * Returns {@code redacted} with their tokens, including those beyond the capacity.
   */
  byte[] addDifferences(byte[] original, byte[] tokenized, Source source, byte[] redacted) {
    byte[] result = redacted;
    int length = original.length;
    for (int end = 0; tokenized != original && end < length; ) {
      int offset = Arrays.mismatch(original, end, length, tokenized, end, length);
      if (offset < 0) {
        break;
      }
      int start = end + offset;
      end = start + 1;
      while (start > 0 && !isSeparator(original[start - 1])) {
        start--;
      }
      while (end < length && !isSeparator(original[end])) {
        end++;
      }
      String secret = new String(original, start, end - start, ISO_8859_1);
      if (isOpaque(secret, source) && !JsonWebTokens.isRedactedToken(tokenized, start, end)) {
        addWithDecodedForms(
            new Credential(secret, new String(tokenized, start, end - start, ISO_8859_1), source));
        result = result == redacted ? redacted.clone() : result;
        System.arraycopy(tokenized, start, result, start, end - start);
      }
    }
    return result;
  }

  List<Credential> getCredentials() {
    return credentials;
  }

  /** Whether a credential was found after the entry's start, so that earlier events may hold it. */
  public boolean hasLateCredentials() {
    List<Credential> current = credentials;
    return !current.isEmpty() && current.get(current.size() - 1).source != Source.REQUEST_HEADER;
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
      String secret = credential.secret;
      for (int index = text.indexOf(secret);
          index >= 0;
          index = text.indexOf(secret, index + secret.length())) {
        result = result == original ? original.clone() : result;
        System.arraycopy(credential.token.getBytes(ISO_8859_1), 0, result, index, secret.length());
      }
    }
    return result;
  }

  private static boolean isSeparator(byte character) {
    return (character >= 0 && character < ' ') || SEPARATORS.indexOf(character) >= 0;
  }

  private boolean isOpaque(String value, Source source) {
    return value.length() >= MIN_LENGTH
        && !path.contains(value)
        && (source != Source.FIELD || value.chars().anyMatch(Character::isLetter));
  }

  void addWithDecodedForms(Credential credential) {
    if (fetched != null) {
      fetched.addCredential(credential);
      return;
    }
    addCredential(credential);
    String sessionId = CredentialHeaders.decodeSessionId(credential.secret);
    if (sessionId != null) {
      addCredential(
          new Credential(
              sessionId,
              new String(Base64.getDecoder().decode(credential.token), ISO_8859_1),
              credential.source));
    } else if (credential.secret.contains("%")) {
      try {
        addCredential(
            new Credential(
                URLDecoder.decode(credential.secret, ISO_8859_1),
                URLDecoder.decode(credential.token, ISO_8859_1),
                credential.source));
      } catch (IllegalArgumentException expected) {
        // The percent sign starts no escape, so there is no decoded form.
      }
    }
  }

  /** Each source has its own capacity, so that many cookies cannot displace an issued token. */
  private synchronized void addCredential(Credential added) {
    int sourceCount = 0;
    for (Credential credential : credentials) {
      if (credential.secret.equals(added.secret)) {
        return;
      }
      sourceCount += credential.source == added.source ? 1 : 0;
    }
    if (sourceCount < MAX_COUNT) {
      List<Credential> extended = new ArrayList<>(credentials);
      extended.add(added);
      credentials = extended;
    }
  }
}
