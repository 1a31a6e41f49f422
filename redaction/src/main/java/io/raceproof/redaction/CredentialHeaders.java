package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.format.Edits;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Redacts credential headers, keeping the scheme, cookie names and cookie attributes. Thread-safe.
 */
final class CredentialHeaders {
  private static final String[] NAME_PARTS = {
    "authorization",
    "cookie",
    "token",
    "secret",
    "password",
    "api-key",
    "apikey",
    "api_key",
    "access-key",
    "subscription-key",
    "credential",
    "signature",
    "session",
    "jwt",
    "x-auth"
  };

  /** Such tokens grant no access by themselves, and replay needs their order and values. */
  private static final String[] EXEMPT_NAME_PARTS = {
    "idempotency", "fenc", "lock-token", "csrf", "xsrf"
  };

  private static final int ENCODED_UUID_LENGTH = 48;
  private static final Pattern ENCODED_UUID = Pattern.compile("[A-Za-z0-9]+");
  private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}-[\\p{XDigit}-]{27}");

  /** A shorter cookie is a preference, such as a locale, that many users share. */
  private static final int MAX_CACHED_COOKIE_LENGTH = Sensitivity.MIN_TOKEN_LENGTH - 1;

  /** Direct-mapped. Threads share its immutable entries without synchronization. */
  private final @Nullable CachedToken[] cookieTokens = new CachedToken[128];

  private record CachedToken(String secret, String token) {}

  /** Returns the UUID that {@code cookie} holds in Base64, as Spring Session's cookie does. */
  static @Nullable String decodeSessionId(String cookie) {
    if (cookie.length() != ENCODED_UUID_LENGTH || !ENCODED_UUID.matcher(cookie).matches()) {
      return null;
    }
    String decoded = new String(Base64.getDecoder().decode(cookie), StandardCharsets.ISO_8859_1);
    return UUID.matcher(decoded).matches() ? decoded : null;
  }

  static boolean isCredential(String name) {
    return containsAny(name, NAME_PARTS) && !isExempt(name);
  }

  static boolean isExempt(String name) {
    return containsAny(name, EXEMPT_NAME_PARTS);
  }

  /** {@code document} must know no secrets, so that a token depends only on its value. */
  String redactHeader(String name, String value, DocumentRedaction document) {
    if (!name.endsWith("cookie")) {
      int start = name.endsWith("authorization") ? value.indexOf(' ') + 1 : 0;
      String secret = value.substring(start);
      return value.substring(0, start)
          + (value.regionMatches(true, 0, "Basic ", 0, 6)
              ? replaceBasicPassword(secret, document)
              : replaceText(secret, document));
    }
    StringBuilder redacted = new StringBuilder(value.length());
    int start = 0;
    do {
      int separatorIndex = value.indexOf(';', start);
      int end = separatorIndex < 0 ? value.length() : separatorIndex;
      int secretStart = start;
      while (secretStart < end && value.charAt(secretStart) != '=') {
        secretStart++;
      }
      secretStart = secretStart == end ? start : secretStart + 1;
      String prefix = value.substring(start, secretStart);
      String secret = value.substring(secretStart, end);
      redacted
          .append(start == 0 ? "" : ";")
          .append(prefix)
          .append(HeaderName.of(prefix).exempt() ? secret : replaceCookie(secret, document));
      start = end + 1;
    } while (start <= value.length() && !name.equals("set-cookie"));
    // The attributes of a response's cookie stay.
    return redacted.append(value, start - 1, value.length()).toString();
  }

  private String replaceCookie(String secret, DocumentRedaction document) {
    if (secret.length() > MAX_CACHED_COOKIE_LENGTH || document.tokenizer.isObserved()) {
      String sessionId = decodeSessionId(secret);
      return sessionId == null
          ? replaceText(secret, document)
          : encodeBase64(replaceText(sessionId, document));
    }
    int slot = secret.hashCode() & (cookieTokens.length - 1);
    CachedToken cached = cookieTokens[slot];
    if (cached == null || !cached.secret.equals(secret)) {
      cached = new CachedToken(secret, replaceText(secret, document));
      cookieTokens[slot] = cached;
    }
    if (!cached.token.equals(secret)) {
      document.tokenizer.markKeyUsed();
    }
    return cached.token;
  }

  /** A user name is treated as it is in keys and rows. Without a password, it is an API key. */
  static String replaceBasicPassword(String encoded, DocumentRedaction document) {
    byte[] text = encoded.getBytes(StandardCharsets.ISO_8859_1);
    byte[] pair = Base64Format.decodeText(text, 0, text.length);
    if (pair == null) {
      return replaceText(encoded, document);
    }
    int colonIndex = Ascii.findText(pair, 0, pair.length, ":");
    int userEnd = pair.length - colonIndex > 2 ? colonIndex : 0;
    Edits edits = new Edits(pair, 0, pair.length);
    edits.replaceRange(0, userEnd, document.redactRange(Sensitivity.LINK, pair, 0, userEnd));
    edits.replaceRange(
        userEnd, pair.length, new TextRedaction(document, pair, userEnd, pair.length).replaceAll());
    return Base64.getEncoder().encodeToString(edits.buildResult());
  }

  private static String replaceText(String secret, DocumentRedaction document) {
    byte[] text = secret.getBytes(StandardCharsets.ISO_8859_1);
    return new String(
        new TextRedaction(document, text, 0, text.length).replaceAll(),
        StandardCharsets.ISO_8859_1);
  }

  private static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.ISO_8859_1));
  }

  static boolean containsAny(String name, String[] parts) {
    for (String part : parts) {
      if (name.contains(part)) {
        return true;
      }
    }
    return false;
  }
}
