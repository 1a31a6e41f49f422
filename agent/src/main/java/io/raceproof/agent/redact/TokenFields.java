package io.raceproof.agent.redact;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The fields in which bodies, queries, hashes and rows carry bearer and session tokens. Such a
 * value is redacted only if it is opaque, and then throughout its entry.
 *
 * @param scanner also finds the fields that are always redacted
 */
record TokenFields(FieldValues values, SecretScanner scanner, boolean login) {
  private static final List<String> NAMES =
      List.of(
          "token",
          "access_token",
          "refresh_token",
          "id_token",
          "auth_token",
          "api_token",
          "bearer",
          "bearer_token",
          "login_token",
          "user_token",
          "session_token",
          "session_key",
          "reset_token",
          "secret",
          "client_secret",
          "api_key");

  /** Outside a login, a session is as likely to be a business object whose id others record. */
  private static final List<String> LOGIN_NAMES =
      joinNames(NAMES, List.of("session", "session_id", "sid"));

  private static final String[] LOGIN_WORDS = {
    "login", "logon", "signin", "sign-in", "sign_in", "signup", "authenticate", "auth/"
  };

  private static final Pattern BARE_TOKEN = Pattern.compile("[\\w.~+/=-]+");

  static TokenFields create(List<String> alwaysRedactedNames, boolean login) {
    List<String> names = login ? LOGIN_NAMES : NAMES;
    return new TokenFields(
        new FieldValues(names), new SecretScanner(joinNames(alwaysRedactedNames, names)), login);
  }

  static boolean isLogin(String method, String path) {
    String lowerPath = path.toLowerCase(Locale.ROOT);
    return CredentialHeaders.containsAny(lowerPath, LOGIN_WORDS)
        || (method.equals("POST")
            && (lowerPath.endsWith("/auth")
                || lowerPath.endsWith("/session")
                || lowerPath.endsWith("/sessions")));
  }

  static boolean isBareToken(byte[] body) {
    return BARE_TOKEN.matcher(new String(body, StandardCharsets.ISO_8859_1)).matches();
  }

  private static List<String> joinNames(List<String> names, List<String> addedNames) {
    List<String> extended = new ArrayList<>(names);
    extended.addAll(addedNames);
    return extended;
  }
}
