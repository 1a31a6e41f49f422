package io.raceproof.agent.redact;

import java.nio.charset.StandardCharsets;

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

  /** Such tokens control concurrency and grant no access; replay needs their order and values. */
  private static final String[] EXEMPT_NAME_PARTS = {"idempotency", "fenc", "lock-token"};

  private CredentialHeaders() {}

  static boolean isCredential(String name) {
    return switch (name) {
      case "host", "accept", "accept-encoding", "content-type", "user-agent" -> false;
      default -> containsAny(name, NAME_PARTS) && !containsAny(name, EXEMPT_NAME_PARTS);
    };
  }

  static String redact(String name, String value, Tokenizer tokenizer) {
    byte[] text = value.getBytes(StandardCharsets.ISO_8859_1);
    if (name.endsWith("cookie")) {
      for (int start = 0; start < text.length; ) {
        int semicolonIndex = value.indexOf(';', start);
        int end = semicolonIndex < 0 ? text.length : semicolonIndex;
        int equalsIndex = value.indexOf('=', start);
        tokenizer.replaceText(
            text, equalsIndex >= 0 && equalsIndex < end ? equalsIndex + 1 : start, end);
        start = name.equals("set-cookie") ? text.length : end + 1;
      }
    } else {
      tokenizer.replaceText(
          text, name.endsWith("authorization") ? value.indexOf(' ') + 1 : 0, text.length);
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  private static boolean containsAny(String name, String[] parts) {
    for (String part : parts) {
      if (name.contains(part)) {
        return true;
      }
    }
    return false;
  }
}
