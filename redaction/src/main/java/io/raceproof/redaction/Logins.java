package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes requests that issue or redeem a credential by their path. */
final class Logins {
  private static final String[] LOGIN_WORDS = {
    "login", "logon", "signin", "sign-in", "sign_in", "signup", "authenticate", "auth/"
  };

  private static final String[] TOKEN_WORDS = {"reset", "token/", "magic", "invit", "verif"};
  private static final Pattern PATH_TOKEN =
      Pattern.compile(
          "(?i)(?:reset|token|magic|invit|verify[-_]?email)[a-z_-]{0,16}(?<!tokens)(?:/[a-z_-]{1,15})?/([\\w-]{16,})(?:/|$)");

  private Logins() {}

  static boolean isLogin(String method, String path) {
    String lowerPath = path.toLowerCase(Locale.ROOT);
    return CredentialHeaders.containsAny(lowerPath, LOGIN_WORDS)
        || (method.equals("POST")
            && (lowerPath.endsWith("/auth")
                || lowerPath.endsWith("/session")
                || lowerPath.endsWith("/sessions")));
  }

  /** Returns the token of a path such as {@code /password-reset/TOKEN}, even if it is a UUID. */
  static @Nullable String findPathToken(String path) {
    if (!CredentialHeaders.containsAny(path.toLowerCase(Locale.ROOT), TOKEN_WORDS)) {
      return null;
    }
    Matcher matcher = PATH_TOKEN.matcher(path);
    return matcher.find() ? matcher.group(1) : null;
  }

  static boolean isBareToken(byte[] body) {
    return Ascii.skipAlphanumeric(body, 0, body.length, "_.~+/=-") == body.length;
  }
}
