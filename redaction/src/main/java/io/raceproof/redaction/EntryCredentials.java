package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.ByteTable;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.PercentEncoding;
import io.raceproof.payload.token.Shapes;
import io.raceproof.payload.token.Tokenizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The secrets and personal data that one entry has received or issued so far, with their tokens. A
 * service stores and looks up a session id or phone number, so keys and unnamed values need its
 * token too. The shorter a secret is, the more exactly it must be delimited there. Thread-safe.
 */
public final class EntryCredentials {
  /** A shorter number could equal an unrelated amount or id by chance. */
  static final int MIN_UNIQUE_LENGTH = 9;

  private static final int MIN_LENGTH = SecretFilter.PREFIX_LENGTH;
  private static final int MIN_WORD_LENGTH = 6;
  private static final int MIN_UNIQUE_WORD_LENGTH = 12;

  /** A longer secret has its own capacity, because matching it in the overflow filter is slow. */
  private static final int MAX_LENGTH = 1024;

  private static final int MAX_LONG_SECRET_BYTES = 64 << 10;

  /** The index of the long secrets' bytes, after those of the sources. */
  private static final int LONG_SECRET_INDEX = Source.COUNT;

  private static final int MAX_BYTES_PER_SOURCE = 4096;
  private static final int OVERHEAD_BYTES = 96;
  private static final byte[] HEADER_SEPARATORS =
      ByteTable.createTable(character -> " ;,=\"&:\\".indexOf(character) >= 0 ? 1 : 0);

  private static final byte[] PART_SEPARATORS =
      ByteTable.createTable(character -> ".:|!~".indexOf(character) >= 0 ? 1 : 0);

  /** An instance without capacity. */
  static final EntryCredentials NONE = new EntryCredentials("");

  static {
    int[] fullSources = new int[LONG_SECRET_INDEX + 1];
    Arrays.fill(fullSources, MAX_BYTES_PER_SOURCE);
    NONE.secrets = new Secrets(List.of(), SecretFilter.EMPTY, null, fullSources);
  }

  private final String path;

  /** Derives the tokens of the secrets that exceed the capacity. */
  private final @Nullable Tokenizer tokenizer;

  private volatile Secrets secrets = Secrets.NONE;
  private volatile UnreadContent unread = UnreadContent.NONE;

  /** All that is known at one time. It is replaced as a whole, so that readers take no lock. */
  private static final class Secrets {
    static final Secrets NONE =
        new Secrets(List.of(), SecretFilter.EMPTY, null, new int[LONG_SECRET_INDEX + 1]);

    final List<Credential> credentials;
    final SecretFilter filter;
    final @Nullable OverflowFilter overflow;
    final int[] bytesBySource;
    final int totalBytes;
    final int overflowCount;

    Secrets(
        List<Credential> credentials,
        SecretFilter filter,
        @Nullable OverflowFilter overflow,
        int[] bytesBySource) {
      this.credentials = credentials;
      this.filter = filter;
      this.overflow = overflow;
      overflowCount = overflow == null ? 0 : overflow.getSecretCount();
      this.bytesBySource = bytesBySource;
      int sum = 0;
      for (int byteCount : bytesBySource) {
        sum += byteCount;
      }
      totalBytes = sum;
    }

    int[] addBytes(Source source, int byteCount) {
      int[] sums = bytesBySource.clone();
      sums[source.index] += byteCount;
      return sums;
    }
  }

  /** Where a credential was found. Each has its own capacity, so that none displaces another. */
  public enum Source {
    REQUEST_HEADER(0),
    RESPONSE_HEADER(1),
    /** A long secret under a name, which the entry may have generated from its random values. */
    FIELD(2),
    /** Any other value under a sensitive name. */
    DATA(3),
    SHAPE(4);

    private static final int COUNT = 5;

    private final int index;

    Source(int index) {
      this.index = index;
    }
  }

  /** {@code secret} and {@code token} have equal lengths, and one character for each byte. */
  record Credential(String secret, String token, Source source) {}

  /**
   * A header's value that {@code path} contains is an id, which other requests record unchanged.
   */
  EntryCredentials(String path, @Nullable Tokenizer tokenizer) {
    this.tokenizer = tokenizer;
    this.path = path;
  }

  /** Creates an instance that forgets what exceeds its capacity. */
  EntryCredentials(String path) {
    this(path, null);
  }

  /** Adds the long parts of a header's {@code value} that differ in its redacted form. */
  public void addHeader(String value, String redactedValue, Source source) {
    byte[] text = value.getBytes(ISO_8859_1);
    for (int start = 0; start < text.length && text.length == redactedValue.length(); ) {
      int end = start;
      while (end < text.length && HEADER_SEPARATORS[text[end] & 0xff] == 0) {
        end++;
      }
      if (end - start >= Sensitivity.MIN_TOKEN_LENGTH
          && !value.regionMatches(start, redactedValue, start, end - start)
          && !path.contains(value.substring(start, end))) {
        addValue(
            text, start, end, redactedValue.substring(start, end).getBytes(ISO_8859_1), source);
      }
      start = end + 1;
    }
  }

  void addValue(byte[] text, int start, int end, byte[] token, Source source) {
    int length = end - start;
    // Three digits equal some quantity too often.
    if (length == token.length
        && length >= (Ascii.isDigit(text[start]) ? MIN_LENGTH + 1 : MIN_LENGTH)
        && (tokenizer != null || hasCapacity(source))
        && JsonWebTokens.matchToken(text, start, end) != end) {
      if (length > MAX_LENGTH && !hasLongSecretCapacity(length)) {
        if (source != Source.DATA && findToken(text, start, end) == null) {
          markUnread(UnreadContent.PART);
        }
        return;
      }
      addWithOtherForms(
          new Credential(
              new String(text, start, length, ISO_8859_1), new String(token, ISO_8859_1), source));
    }
  }

  /** Also adds the forms to which services decode or normalize the secret. */
  void addWithOtherForms(Credential credential) {
    addCredential(credential);
    byte[] secret = credential.secret.getBytes(ISO_8859_1);
    byte[] token = credential.token.getBytes(ISO_8859_1);
    int length = secret.length;
    if (CredentialHeaders.decodeSessionId(credential.secret) != null) {
      addForm(Base64.getDecoder().decode(secret), Base64.getDecoder().decode(token), credential);
    } else if (PercentEncoding.hasEscape(secret, 0, length)) {
      secret = PercentEncoding.decodeText(secret, 0, length, false);
      token = PercentEncoding.decodeText(token, 0, length, false);
      addForm(secret, token, credential);
    } else if (Shapes.countDigits(secret, 0, length) >= MIN_UNIQUE_LENGTH) {
      addForm(
          Shapes.removePunctuation(secret, 0, length),
          Shapes.removePunctuation(token, 0, length),
          credential);
    }
    if (credential.source == Source.REQUEST_HEADER || credential.source == Source.RESPONSE_HEADER) {
      addParts(secret, token, credential);
    }
  }

  /** A signed cookie, such as {@code s:ID.SIGNATURE}, has a part by which stores name a session. */
  private void addParts(byte[] secret, byte[] token, Credential original) {
    for (int start = 0; start < secret.length && secret.length == token.length; ) {
      int end = start;
      while (end < secret.length && PART_SEPARATORS[secret[end] & 0xff] == 0) {
        end++;
      }
      if (end - start >= Sensitivity.MIN_TOKEN_LENGTH
          && end - start < secret.length
          && !Arrays.equals(secret, start, end, token, start, end)
          && !path.contains(new String(secret, start, end - start, ISO_8859_1))) {
        addForm(
            Arrays.copyOfRange(secret, start, end),
            Arrays.copyOfRange(token, start, end),
            original);
      }
      start = end + 1;
    }
  }

  private void addForm(byte[] secret, byte[] token, Credential original) {
    if (secret.length == token.length && secret.length >= MIN_UNIQUE_LENGTH) {
      addCredential(
          new Credential(
              new String(secret, ISO_8859_1), new String(token, ISO_8859_1), original.source));
    }
  }

  private boolean hasCapacity(Source source) {
    return secrets.bytesBySource[source.index] < MAX_BYTES_PER_SOURCE;
  }

  private boolean hasLongSecretCapacity(int length) {
    return secrets.bytesBySource[LONG_SECRET_INDEX] + 2L * length <= MAX_LONG_SECRET_BYTES;
  }

  private synchronized void addCredential(Credential added) {
    Secrets known = secrets;
    for (Credential credential : known.credentials) {
      if (credential.secret.equals(added.secret)) {
        return;
      }
    }
    int length = added.secret.length();
    if (length <= MAX_LENGTH && !hasCapacity(added.source)) {
      addOverflow(added);
      return;
    }
    int[] bytesBySource = known.addBytes(added.source, OVERHEAD_BYTES);
    bytesBySource[length > MAX_LENGTH ? LONG_SECRET_INDEX : added.source.index] += 2 * length;
    List<Credential> extended = new ArrayList<>(known.credentials);
    extended.add(added);
    secrets =
        new Secrets(
            extended,
            known.filter.withSecret(added.secret.getBytes(ISO_8859_1)),
            known.overflow,
            bytesBySource);
  }

  private void addOverflow(Credential added) {
    if (tokenizer == null) {
      return;
    }
    Secrets known = secrets;
    OverflowFilter overflow = known.overflow == null ? new OverflowFilter() : known.overflow;
    byte[] secret = added.secret.getBytes(ISO_8859_1);
    overflow.addSecret(secret);
    secrets =
        new Secrets(
            known.credentials,
            known.filter.withSecret(secret),
            overflow,
            known.addBytes(added.source, known.overflow == null ? OverflowFilter.SIZE_BYTES : 0));
  }

  /** Returns the end of the secret in {@code overflow} that starts at {@code index}, or -1. */
  private int matchOverflow(byte[] text, int index, int end) {
    OverflowFilter current = secrets.overflow;
    return current == null ? -1 : current.matchSecret(text, index, end);
  }

  SecretFilter getFilter() {
    return secrets.filter;
  }

  List<Credential> getCredentials() {
    return secrets.credentials;
  }

  public int countCredentials() {
    return secrets.credentials.size();
  }

  public int estimateBytes() {
    return secrets.totalBytes;
  }

  /** Returns a number that grows whenever a name reveals a secret. */
  public int measureNamedSecrets() {
    Secrets known = secrets;
    return known.totalBytes - known.bytesBySource[Source.SHAPE.index] + known.overflowCount;
  }

  public void markUnread(UnreadContent content) {
    if (tokenizer != null) {
      synchronized (this) {
        unread = content.compareTo(unread) > 0 ? content : unread;
      }
    }
  }

  public UnreadContent getUnreadContent() {
    return unread;
  }

  /** Returns an object that stays the same until another secret is found. */
  public Object getRevision() {
    return secrets;
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean hasRevision(Object revision) {
    return secrets == revision;
  }

  /**
   * Whether a secret may have been found after the entry's start, so that earlier events hold it.
   */
  public boolean hasLateCredentials() {
    Secrets known = secrets;
    return known.totalBytes > known.bytesBySource[Source.REQUEST_HEADER.index]
        || unread != UnreadContent.NONE;
  }

  /** Whether the entry may have computed a secret from its random values. */
  boolean hasIssuableCredentials() {
    int[] bytesBySource = secrets.bytesBySource;
    return bytesBySource[Source.RESPONSE_HEADER.index] + bytesBySource[Source.FIELD.index] > 0
        || unread.compareTo(UnreadContent.PART) >= 0;
  }

  boolean mayOccurIn(byte[] text, int start, int end) {
    return getFilter().mayOccurIn(text, start, end);
  }

  /** Returns the token of the secret that is the whole range. */
  byte @Nullable [] findToken(byte[] text, int start, int end) {
    if (getFilter().mayStartAt(text, start, end)) {
      for (Credential credential : getCredentials()) {
        if (credential.secret.length() == end - start
            && Ascii.hasPrefix(text, start, end, credential.secret)) {
          return credential.token.getBytes(ISO_8859_1);
        }
      }
      if (tokenizer != null && matchOverflow(text, start, end) == end) {
        return tokenizer.createToken(text, start, end);
      }
    }
    return null;
  }

  /** Returns the token of the longest secret that occurs at {@code index} of the range. */
  byte @Nullable [] matchToken(byte[] text, int start, int index, int end) {
    return getFilter().mayStartAt(text, index, end)
        ? matchLongestSecret(text, start, index, end)
        : null;
  }

  private byte @Nullable [] matchLongestSecret(byte[] text, int start, int index, int end) {
    String token = "";
    for (Credential credential : getCredentials()) {
      int matchEnd = index + credential.secret.length();
      if (credential.token.length() > token.length()
          && Ascii.hasPrefix(text, index, end, credential.secret)
          && isDelimited(
              credential.secret,
              index > start ? text[index - 1] : 0,
              matchEnd < end ? text[matchEnd] : 0)) {
        token = credential.token;
      }
    }
    int previous = index > start ? text[index - 1] : 0;
    int overflowEnd = Ascii.isAlphanumeric(previous) ? -1 : matchOverflow(text, index, end);
    if (tokenizer != null
        && overflowEnd - index > token.length()
        && isDelimited(
            new String(text, index, overflowEnd - index, ISO_8859_1),
            previous,
            overflowEnd < end ? text[overflowEnd] : 0)) {
      return tokenizer.createToken(text, index, overflowEnd);
    }
    return token.isEmpty() ? null : token.getBytes(ISO_8859_1);
  }

  private static boolean isDelimited(String secret, int previous, int next) {
    boolean address = secret.indexOf('@') > 0;
    if (secret.length() >= Sensitivity.MIN_TOKEN_LENGTH && !address) {
      return true;
    } else if (Ascii.isAlphanumeric(previous) || Ascii.isAlphanumeric(next)) {
      return false;
    }
    if (!secret.chars().allMatch(Ascii::isLetter)) {
      return secret.length() >= MIN_WORD_LENGTH;
    }
    // A plain word may also be a key's prefix or a column, so it counts only where data stands.
    boolean properName =
        Ascii.isUpperCase(secret.charAt(0)) && !Ascii.isUpperCase(secret.charAt(1));
    boolean quoted = (previous == '[' && next == ']') || (previous == '\'' && next == '\'');
    boolean segment = previous == ':' || previous == '/' || previous == '=';
    return secret.length() >= MIN_UNIQUE_WORD_LENGTH
        || (properName && (previous == ' ' || next == ' ' || segment || quoted))
        || (secret.length() >= MIN_WORD_LENGTH && (segment || quoted));
  }

  /**
   * Replaces secrets in content that is already redacted, and keeps its length. A short secret
   * could equal a token, a length or an amount there, so it stays.
   */
  byte[] replaceOccurrences(byte[] content) {
    Edits edits = new Edits(content, 0, content.length);
    SecretFilter filter = getFilter();
    int end = content.length;
    for (int index = filter.findCandidate(content, 0, end, end);
        index < end;
        index = filter.findCandidate(content, index + 1, end, end)) {
      byte[] token = matchLongestSecret(content, 0, index, end);
      if (token == null) {
        int wordEnd = EncodedWords.matchWholeValue(content, index);
        token = wordEnd < 0 ? null : findToken(content, index, wordEnd);
      }
      if (token != null && token.length >= MIN_WORD_LENGTH) {
        edits.replaceRange(index, index + token.length, token);
        index += token.length - 1;
      }
    }
    byte[] replaced = edits.buildResult();
    return replaced == null ? content : replaced;
  }
}
