package io.raceproof.agent.redact;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Redacts credential headers, keeping the scheme, cookie names and cookie attributes. */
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

  private CredentialHeaders() {}

  /** Returns the UUID that {@code cookie} holds in Base64, as Spring Session's cookie does. */
  static @Nullable String decodeSessionId(String cookie) {
    if (cookie.length() != ENCODED_UUID_LENGTH || !ENCODED_UUID.matcher(cookie).matches()) {
      return null;
    }
    String decoded = new String(Base64.getDecoder().decode(cookie), StandardCharsets.ISO_8859_1);
    return UUID.matcher(decoded).matches() ? decoded : null;
  }

  static boolean isCredential(String name) {
    return containsAny(name, NAME_PARTS) && !containsAny(name, EXEMPT_NAME_PARTS);
  }

  static String redact(String name, String value, Tokenizer tokenizer) {
    byte[] text = value.getBytes(StandardCharsets.ISO_8859_1);
    if (name.endsWith("cookie")) {
      for (int start = 0; start < text.length; ) {
        int semicolonIndex = value.indexOf(';', start);
        int end = semicolonIndex < 0 ? text.length : semicolonIndex;
        int equalsIndex = value.indexOf('=', start);
        String cookieName = value.substring(start, Math.max(start, Math.min(equalsIndex, end)));
        if (!containsAny(cookieName.toLowerCase(Locale.ROOT), EXEMPT_NAME_PARTS)) {
          replaceCookie(
              text,
              equalsIndex >= 0 && equalsIndex < end ? equalsIndex + 1 : start,
              end,
              tokenizer);
        }
        start = name.equals("set-cookie") ? text.length : end + 1;
      }
    } else {
      tokenizer.replaceText(
          text, name.endsWith("authorization") ? value.indexOf(' ') + 1 : 0, text.length);
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  private static void replaceCookie(byte[] text, int start, int end, Tokenizer tokenizer) {
    String sessionId =
        decodeSessionId(new String(text, start, end - start, StandardCharsets.ISO_8859_1));
    if (sessionId == null) {
      tokenizer.replaceText(text, start, end);
    } else {
      byte[] token = sessionId.getBytes(StandardCharsets.ISO_8859_1);
      tokenizer.replaceText(token, 0, token.length);
      System.arraycopy(Base64.getEncoder().encode(token), 0, text, start, end - start);
    }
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
