package io.raceproof.agent.redact;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.SpringSessions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces credentials, card numbers and configured fields with keyed tokens of the same length and
 * format, before they are recorded. It never modifies its input. Thread-safe.
 */
public final class Redactor {
  /** Replay mode's redactor, which changes nothing: a sandbox's input is already redacted. */
  public static final Redactor DISABLED = new Redactor(null, List.of());

  private static final String KEY_FILE_NAME = "redaction.key";

  private final @Nullable Tokenizer tokenizer;
  private final FieldValues fields;
  private final FieldValues claims;
  private final TokenFields loginTokenFields;
  private final TokenFields tokenFields;
  private final FetchedCredentials fetched;
  private final EntryCredentials credentials;

  Redactor(byte @Nullable [] key, List<String> configuredFields) {
    tokenizer = key == null ? null : new Tokenizer(key);
    List<String> names = new ArrayList<>(configuredFields);
    names.addAll(
        List.of(
            "password",
            "passwd",
            "client_secret",
            "api_key",
            "access_token",
            "refresh_token",
            "id_token",
            "cvv",
            "cvc"));
    fields = new FieldValues(names);
    tokenFields = TokenFields.create(names, false);
    loginTokenFields = TokenFields.create(names, true);
    names.addAll(List.of("token", "secret", "credentials"));
    claims = new FieldValues(names);

    fetched = new FetchedCredentials();
    credentials = new EntryCredentials(fetched);
  }

  private Redactor(Redactor base, String path, boolean login) {
    tokenizer = base.tokenizer;
    fields = base.fields;
    claims = base.claims;
    fetched = base.fetched;

    loginTokenFields = base.loginTokenFields;
    tokenFields = login ? loginTokenFields : base.tokenFields;
    credentials = new EntryCredentials(path);
  }

  /**
   * Returns a redactor for one delivery or job run. It replaces each credential that it has seen,
   * or that was in {@code redactedMessage}, wherever that occurs.
   */
  public Redactor createForEntry(Bytes redactedMessage) {
    Redactor tokenFinder = new Redactor(this, "", false);
    tokenFinder.redactValue(redactedMessage.unwrap());
    Redactor redactor = new Redactor(this, "", false);
    for (EntryCredentials.Credential token : tokenFinder.credentials.getCredentials()) {
      EntryCredentials.Credential credential = fetched.findCredential(token.secret());
      if (credential != null) {
        redactor.credentials.addWithDecodedForms(credential);
      }
    }
    return redactor;
  }

  /** As {@link #createForEntry}, for a request. {@code path} has no query. */
  public Redactor createForRequest(String method, String path) {
    return new Redactor(this, path, TokenFields.isLogin(method, path));
  }

  public EntryCredentials getCredentials() {
    return credentials;
  }

  /** Uses the cluster's key or, without {@code credentialsDirectory}, this user's local key. */
  public static Redactor create(@Nullable Path credentialsDirectory, List<String> configuredFields)
      throws IOException {
    String key =
        credentialsDirectory == null
            ? LocalKey.loadOrCreate(KEY_FILE_NAME)
            : Files.readString(credentialsDirectory.resolve(KEY_FILE_NAME));
    if (key.isBlank()) {
      throw new IOException(KEY_FILE_NAME + " is empty");
    }
    return new Redactor(key.strip().getBytes(StandardCharsets.UTF_8), configuredFields);
  }

  /** Returns {@code value} itself if it holds no secret, and otherwise a copy of equal length. */
  public byte[] redactValue(byte[] value) {
    if (tokenizer == null) {
      return value;
    }
    int sessionIdIndex = SpringSessions.findIdIndex(value);
    if (sessionIdIndex >= 0) {
      // The request that creates a session has no header with its id.
      byte[] key = value.clone();
      tokenizer.replaceText(key, sessionIdIndex, key.length);
      return key;
    }
    long matches = tokenFields.scanner().scanText(value);
    return credentials.replaceOccurrences(
        value,
        (matches & SecretScanner.ANY_MASK) == 0 ? value : redactMatches(value, matches, tokenizer));
  }

  private byte[] redactMatches(byte[] value, long matches, Tokenizer tokenizer) {
    byte[] withoutJwts =
        (matches & SecretScanner.JWT_MASK) == 0 ? value : redactJwts(value, tokenizer);
    if ((matches & SecretScanner.FIELD_MASK) == 0) {
      return CardNumbers.redact(withoutJwts, tokenizer);
    }
    return credentials.addDifferences(
        withoutJwts,
        tokenFields.values().redact(withoutJwts, tokenizer),
        EntryCredentials.Source.FIELD,
        redactFieldsAndCards(withoutJwts, fields, tokenizer));
  }

  /** Recognizes the token of a login whose {@code responseBody} consists of nothing else. */
  public void addBareToken(byte[] responseBody) {
    if (tokenFields.login() && TokenFields.isBareToken(responseBody)) {
      redactField("token", responseBody);
    }
  }

  private byte[] redactJwts(byte[] value, Tokenizer tokenizer) {
    return JsonWebTokens.redact(value, json -> redactFieldsAndCards(json, claims, tokenizer));
  }

  private static byte[] redactFieldsAndCards(
      byte[] value, FieldValues fields, Tokenizer tokenizer) {
    byte[] withoutCards = CardNumbers.redact(value, tokenizer);
    byte[] result = fields.redact(value, tokenizer);
    return result == value ? withoutCards : restoreCardTokens(value, withoutCards, result);
  }

  /** As {@link #redactValue}, for a key, a URI or other text. */
  public String redactText(String text) {
    if (credentials.isEmpty() && !mayHoldSecret(text)) {
      return text;
    }
    byte[] original = text.getBytes(StandardCharsets.UTF_8);
    byte[] redacted = redactValue(original);
    return redacted == original ? text : new String(redacted, StandardCharsets.UTF_8);
  }

  /** Whether every value of the field or column {@code name} is redacted. */
  public boolean isRedactedField(String name) {
    return tokenizer != null && fields.containsName(name);
  }

  /** As {@link #redactValue}, for the value of the hash field or column {@code name}. */
  public byte[] redactField(String name, byte[] value) {
    if (tokenizer == null
        || !(fields.containsName(name) || tokenFields.values().containsName(name))) {
      return redactValue(value);
    }
    byte[] withoutJwts = redactJwts(value, tokenizer);
    byte[] result = withoutJwts.clone();
    tokenizer.replaceText(result, 0, result.length);
    if (tokenFields.values().containsName(name)) {
      byte[] withoutTokens =
          credentials.addDifferences(
              withoutJwts, result, EntryCredentials.Source.FIELD, redactValue(value));
      if (!fields.containsName(name)) {
        return withoutTokens;
      }
    }
    return restoreCardTokens(value, CardNumbers.redact(value, tokenizer), result);
  }

  /** Returns the value to record for the header {@code name}, which must be in lower case. */
  public String redactHeader(String name, String value) {
    if (tokenizer != null && (HeaderName.of(name).credential() || fields.containsName(name))) {
      byte[] text = redactJwts(value.getBytes(StandardCharsets.ISO_8859_1), tokenizer);
      return CredentialHeaders.redact(
          name, new String(text, StandardCharsets.ISO_8859_1), tokenizer);
    }
    return redactText(value);
  }

  private static boolean mayHoldSecret(String text) {
    int digitCount = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '=' || character == '"') {
        return true;
      }
      digitCount += CardNumbers.isDigit(character) ? 1 : 0;
    }
    return digitCount >= CardNumbers.MIN_DIGIT_COUNT || JsonWebTokens.mayContainToken(text);
  }

  /** As {@link #redactHeader}, for a message header of any encoding. Returns a copy. */
  public byte[] redactBinaryHeader(String name, byte[] value) {
    return redactHeader(name, new String(value, StandardCharsets.ISO_8859_1))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** A card number gets the same token inside a redacted field as anywhere else. */
  private static byte[] restoreCardTokens(byte[] original, byte[] withoutCards, byte[] result) {
    for (int index = 0; withoutCards != original && index < original.length; index++) {
      if (withoutCards[index] != original[index]) {
        int start = index;
        while (start > 0 && CardNumbers.isNumberPart(original[start - 1])) {
          start--;
        }
        while (index < original.length && CardNumbers.isNumberPart(original[index])) {
          index++;
        }
        System.arraycopy(withoutCards, start, result, start, index - start);
      }
    }
    return result;
  }
}
