package io.raceproof.redaction;

import io.raceproof.payload.format.ProtobufFormat;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.payload.token.Tokenizer;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.http.EncodedHeaders;
import io.raceproof.protocol.io.StreamFiles;
import io.raceproof.stores.redis.model.SpringSessions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces secrets and personal data with keyed tokens of the same format, before they are
 * recorded. It never modifies its input, and returns the input itself if it holds none.
 * Thread-safe.
 */
public final class Redactor {
  /** Replay mode's redactor, which changes nothing: a sandbox's input is already redacted. */
  public static final Redactor DISABLED = new Redactor(List.of(), (Tokenizer) null);

  private static final Pattern TOKEN_NAME =
      Pattern.compile("(?i)(?:token|key|^(?:(?:user|auth|login|http)_?)?session)s?$");

  private static final String KEY_FILE_NAME = "redaction.key";
  private static final int MIN_REMEMBERED_LENGTH = CleanTexts.MAX_LENGTH;

  private final @Nullable Tokenizer tokenizer;
  private final NameClassifier names;
  private final EntryCredentials credentials;
  private final boolean login;
  private final boolean forEntry;
  private final CleanTexts cleanTexts;
  private final CredentialHeaders credentialHeaders;
  private final CleanRanges cleanValues = new CleanRanges();
  private final CleanRanges cleanContainers = new CleanRanges();

  Redactor(byte @Nullable [] key, List<String> configuredFields) {
    this(configuredFields, key == null ? null : new Tokenizer(key));
  }

  private Redactor(List<String> configuredFields, @Nullable Tokenizer tokenizer) {
    this.tokenizer = tokenizer;
    names = new NameClassifier(configuredFields);
    credentials = EntryCredentials.NONE;
    login = false;
    forEntry = false;
    cleanTexts = new CleanTexts();
    credentialHeaders = new CredentialHeaders();
  }

  private Redactor(Redactor base, String path, boolean login) {
    tokenizer = base.tokenizer == null ? null : base.tokenizer.createChild();
    names = base.names;
    credentials = new EntryCredentials(path, tokenizer);
    this.login = login;
    forEntry = true;
    cleanTexts = base.cleanTexts;
    credentialHeaders = base.credentialHeaders;
  }

  /**
   * Returns a redactor for one delivery or job run. It replaces each credential that it has seen
   * wherever that occurs.
   */
  public Redactor createForEntry() {
    return new Redactor(this, "", false);
  }

  /** As {@link #createForEntry}, for a request. {@code path} has no query. */
  public Redactor createForRequest(String method, String path) {
    Redactor redactor = new Redactor(this, path, Logins.isLogin(method, path));
    String pathToken = Logins.findPathToken(path);
    if (pathToken != null) {
      redactor.redactField("token", pathToken.getBytes(StandardCharsets.UTF_8));
    }
    return redactor;
  }

  /** Returns a redactor that remembers a message's credentials: this one, if it is an entry's. */
  public Redactor scopeToMessage() {
    return forEntry ? this : createForEntry();
  }

  /** Returns an object that is the same for redactors whose names mean the same. */
  public Object getNameRules() {
    return names;
  }

  /** See {@link Tokenizer#getUsedKeyId}. An entry's redactor counts only its own tokens. */
  public int getUsedKeyId() {
    return tokenizer == null ? RedactionKeyIds.NONE : tokenizer.getUsedKeyId();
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
            : StreamFiles.readText(credentialsDirectory.resolve(KEY_FILE_NAME));
    if (key.isBlank()) {
      throw new IOException(KEY_FILE_NAME + " is empty");
    }
    return new Redactor(key.strip().getBytes(StandardCharsets.UTF_8), configuredFields);
  }

  /**
   * Returns a redactor that only serves to pass each value that it replaces to {@code listener}.
   */
  public static Redactor createObserved(List<String> configuredFields, Consumer<byte[]> listener) {
    return new Redactor(configuredFields, new Tokenizer(new byte[1], listener));
  }

  /** Redacts a body, key or stored value of any format. */
  public byte[] redactValue(byte[] value) {
    int sessionIdIndex = SpringSessions.findIdIndex(value);
    if (tokenizer != null && sessionIdIndex >= 0) {
      // The request that creates a session has no header with its id.
      byte[] key = value.clone();
      byte[] token = tokenizer.createToken(value, sessionIdIndex, value.length);
      System.arraycopy(token, 0, key, sessionIdIndex, token.length);
      return key;
    }
    return tokenizer == null || value.length < MIN_REMEMBERED_LENGTH || !forEntry
        ? redactBytes(Sensitivity.NONE, value)
        : redactUnlessRepeated(tokenizer, value);
  }

  private byte[] redactUnlessRepeated(Tokenizer tokenizer, byte[] value) {
    SecretFilter filter = credentials.getFilter();
    if (cleanValues.matchRange(value, 0, value.length, value.length, filter) > 0) {
      return value;
    }
    DocumentRedaction redaction = startRedaction(tokenizer);
    redaction.setCleanContainers(cleanContainers);
    byte[] redacted = redaction.redactRange(Sensitivity.NONE, value, 0, value.length);
    if (redacted != null) {
      return redacted;
    }
    cleanValues.addRange(value, 0, value.length, filter);
    return value;
  }

  /** As {@link #redactValue}, for the value of the hash field or column {@code name}. */
  public byte[] redactField(String name, byte[] value) {
    Sensitivity sensitivity = names.classifyName(name);
    return sensitivity == Sensitivity.NONE ? redactValue(value) : redactBytes(sensitivity, value);
  }

  /** As {@link #redactValue}, for a key, a URI or other text. */
  public String redactText(String text) {
    byte[] original = text.getBytes(StandardCharsets.UTF_8);
    byte[] redacted = redactValue(original);
    return redacted == original ? text : new String(redacted, StandardCharsets.UTF_8);
  }

  /** Replaces only shapes and known secrets in source code, so that it still runs. */
  public byte[] redactScript(byte[] script) {
    byte[] redacted =
        tokenizer == null
            ? null
            : new TextRedaction(startRedaction(tokenizer), script, 0, script.length)
                .replaceUnnamed();
    return redacted == null ? script : redacted;
  }

  /** Returns null if {@code message} does not parse although its schema may name a secret field. */
  public byte @Nullable [] redactMessage(
      MessageSchema schema, SchemaResolver resolver, byte[] message) {
    if (tokenizer == null) {
      return message;
    } else if (WireField.parseMessage(Bytes.wrap(message)) == null) {
      return schema.types().isEmpty() ? redactValue(message) : null;
    }
    DocumentRedaction redaction = startRedaction(tokenizer);
    if (forEntry) {
      redaction.setCleanContainers(cleanContainers);
    }
    byte[] redacted =
        new ProtobufFormat(schema, resolver, redaction, startUnknownFields(tokenizer))
            .visitDocument(message, 0, message.length);
    return redacted == null ? message : redacted;
  }

  /** As {@link #redactMessage}, for a well-formed message whose type the process lacks. */
  byte[] redactUnknownMessage(byte[] message) {
    return Objects.requireNonNullElse(
        redactMessage(new MessageSchema(List.of(Map.of())), SchemaResolver.NONE, message), message);
  }

  /** Recognizes the token of a login whose {@code responseBody} consists of nothing else. */
  public void addBareToken(byte[] responseBody) {
    if (login && Logins.isBareToken(responseBody)) {
      redactField("token", responseBody);
    }
  }

  /** Whether the field or column {@code name} holds secrets or personal data. */
  public boolean isSensitiveField(String name) {
    return tokenizer != null && names.classifyName(name).isSensitive();
  }

  /** Whether the name of the field or column causes any value to be replaced. */
  public boolean mayRedactField(String name) {
    return tokenizer != null && names.classifyName(name).compareTo(Sensitivity.LINK) >= 0;
  }

  /** Whether {@code value} is replaced as a whole in the field or column {@code name}. */
  public boolean coversValue(String name, byte[] value) {
    return tokenizer != null && names.classifyName(name).coversValue(value, 0, value.length);
  }

  /** Whether {@code value} is replaced under a name that only mentions a secret. */
  public static boolean resemblesSecret(byte[] value) {
    return Sensitivity.RELATED.coversValue(value, 0, value.length);
  }

  /** Whether {@code value} is replaced under a name that precedes tokens and ids alike. */
  public static boolean isRandomString(byte[] value) {
    return Sensitivity.LINK.coversValue(value, 0, value.length);
  }

  /** Whether {@code field} is a label whose content {@code text} is a sensitive name. */
  public boolean isSensitiveLabel(String field, String text) {
    return tokenizer != null
        && SiblingNames.isLabelField(field)
        && text.indexOf(' ') < 0
        && names.classifyName(text).isSensitiveUnder(names.classifyName(field));
  }

  /** Whether the entry is a request to a login endpoint, whose response may issue a token. */
  public boolean isLogin() {
    return login;
  }

  /** Whether any text is replaced in the field or column {@code name}. */
  public boolean isSecretField(String name) {
    return tokenizer != null && names.classifyName(name).compareTo(Sensitivity.SECRET) >= 0;
  }

  /** Whether {@code name} is that of a password, key, token or code, or is configured. */
  public boolean isCredentialField(String name) {
    Sensitivity sensitivity = names.classifyName(name);
    return switch (sensitivity) {
      case CODE, CARD_CODE, TOKEN -> true;
      default -> tokenizer != null && sensitivity.compareTo(Sensitivity.SECRET) >= 0;
    };
  }

  /**
   * Whether the things called {@code name} are identified by their secret, as tokens and sessions
   * are. A password or a code is identified by its owner.
   */
  public boolean namesTokens(String name) {
    return tokenizer != null
        && names.classifyName(name).compareTo(Sensitivity.SESSION) >= 0
        && TOKEN_NAME.matcher(name).find();
  }

  /** Whether a short number under {@code name} is a secret. */
  public boolean isCodeField(String name) {
    Sensitivity sensitivity = names.classifyName(name);
    return sensitivity == Sensitivity.CODE || sensitivity == Sensitivity.CARD_CODE;
  }

  /** Whether {@code name} is that of an amount, id, time or state. */
  public boolean isMeasureField(String name) {
    return names.classifyName(name) == Sensitivity.MEASURE;
  }

  /** Whether {@code name} has no word that says more than {@code value} does. */
  public boolean isGenericField(String name) {
    return names.classifyName(name) == Sensitivity.INHERITED;
  }

  /**
   * Returns the headers to record: {@code headers} itself if no value is replaced.
   *
   * @param resolver finds the types of a gRPC status's details
   * @param source if not null, the headers' credentials are then replaced everywhere
   */
  public EncodedHeaders redactHeaders(
      EncodedHeaders headers, SchemaResolver resolver, EntryCredentials.@Nullable Source source) {
    return tokenizer == null
        ? headers
        : new HeaderRedaction(this, resolver, source).redactHeaders(headers);
  }

  /** Returns true only if {@link #redactHeader} would neither replace nor learn anything. */
  boolean isCleanHeader(HeaderName name, byte[] text, int start, int end) {
    return !name.credential()
        && !name.binary()
        && (start == end || !SpringSessions.mayBeKey(end - start, text[start]))
        && isKnownClean(names.classifyName(name.lowerCase()), text, start, end);
  }

  /** Returns the value to record for the header {@code name}. */
  public String redactHeader(String name, String value) {
    return redactHeader(name, value, SchemaResolver.NONE);
  }

  /** {@code resolver} finds the types of a gRPC status's details. */
  public String redactHeader(String name, String value, SchemaResolver resolver) {
    return tokenizer != null && name.endsWith(BinaryMetadata.NAME_SUFFIX)
        ? BinaryMetadata.redactValue(name, value, resolver, this)
        : redactTextHeader(name, value);
  }

  String redactTextHeader(String name, String value) {
    if (tokenizer == null || name.equals(GrpcMapping.SCHEMA_HEADER)) {
      return value;
    }
    HeaderName header = HeaderName.of(name);
    if (header.credential()) {
      // The caller decides which of a header's credentials the entry remembers.
      return credentialHeaders.redactHeader(
          header.lowerCase(),
          value,
          new DocumentRedaction(tokenizer, names, EntryCredentials.NONE, login));
    }
    byte[] original = value.getBytes(StandardCharsets.UTF_8);
    byte[] redacted = redactField(name, original);
    return redacted == original ? value : new String(redacted, StandardCharsets.UTF_8);
  }

  /**
   * As {@link #redactHeader}, for a message header of any encoding, whose credentials it then
   * replaces everywhere. Returns a copy.
   */
  public byte[] redactBinaryHeader(String name, byte[] value) {
    byte[] redactedField = redactField(name, value.clone());
    if (!HeaderName.of(name).credential()) {
      return redactedField;
    }
    String text = new String(value, StandardCharsets.ISO_8859_1);
    String redacted = redactTextHeader(name, text);
    credentials.addHeader(text, redacted, EntryCredentials.Source.DATA);
    return redacted.getBytes(StandardCharsets.ISO_8859_1);
  }

  private byte[] redactBytes(Sensitivity sensitivity, byte[] value) {
    if (tokenizer == null || isKnownClean(sensitivity, value, 0, value.length)) {
      return value;
    }
    boolean cacheable = isCacheable(sensitivity, value, 0, value.length);
    DocumentRedaction redaction = startRedaction(tokenizer);
    byte[] redacted = redaction.redactRange(sensitivity, value, 0, value.length);
    if (redacted == null && cacheable && !redaction.hasDecoded()) {
      cleanTexts.addText(value);
    }
    return redacted == null ? value : redacted;
  }

  /** Inert values, such as request ids, rarely recur and so stay out of the cache. */
  private boolean isKnownClean(Sensitivity sensitivity, byte[] text, int start, int end) {
    return isCacheable(sensitivity, text, start, end)
        && (cleanTexts.containsText(text, start, end)
            || InertValues.isInertAndNoMessage(text, start, end));
  }

  private boolean isCacheable(Sensitivity sensitivity, byte[] text, int start, int end) {
    return end - start <= CleanTexts.MAX_LENGTH
        && sensitivity.compareTo(Sensitivity.LINK) < 0
        && !credentials.mayOccurIn(text, start, end);
  }

  /** The service does not read a field that its schema lacks, so no other value repeats one. */
  private DocumentRedaction startUnknownFields(Tokenizer tokenizer) {
    return new DocumentRedaction(tokenizer, names, EntryCredentials.NONE, login);
  }

  private DocumentRedaction startRedaction(Tokenizer tokenizer) {
    return new DocumentRedaction(tokenizer, names, credentials, login);
  }
}
