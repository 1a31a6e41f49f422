package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.token.Shapes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which events of an entry may hold a secret that only its {@link UnreadContent} names. It
 * must see the entry's own event first, and the others in their order. Not thread-safe.
 */
public final class UnnamedWords {
  private static final int MAX_WORD_COUNT = 1024;
  private static final int MAX_WORD_LENGTH = 128;
  private static final int MIN_CODE_LENGTH = 6;
  private static final int MAX_CODE_DIGIT_COUNT = 9;
  private static final int MIN_PASSWORD_LENGTH = 8;

  private final EntryCredentials credentials;
  private final OperationValues values;

  /** The words that are recorded anyway, or that the entry did not issue. */
  private final Set<String> knownWords = new HashSet<>();

  private int knownBytes;
  private boolean secretFound;

  public UnnamedWords(EntryCredentials credentials, OperationValues values) {
    this.credentials = credentials;
    this.values = values;
  }

  /** Adds the words of the entry's own event, which is never withheld. */
  public void addEntry(Event entry) {
    values.rewriteValues(entry, value -> scanValue(value, true), value -> scanValue(value, true));
  }

  public int estimateBytes() {
    return knownBytes;
  }

  public boolean mayHoldSecret(Event event) {
    UnreadContent unread = credentials.getUnreadContent();
    if (event.kind() != EventKind.COMMAND && event.kind() != EventKind.CALL) {
      return false;
    } else if (unread == UnreadContent.REQUEST) {
      return true;
    }
    secretFound = false;
    values.rewriteValues(
        event,
        value -> scanValue(value, false),
        value -> scanValue(value, unread == UnreadContent.ABSENT_RESPONSE));
    return secretFound;
  }

  private byte[] scanValue(byte[] value, boolean known) {
    NestedTexts.rewriteTexts(value, text -> scanWords(text, known));
    return scanWords(value, known);
  }

  private byte[] scanWords(byte[] text, boolean known) {
    for (int start = 0; start < text.length; ) {
      int uuidEnd = Shapes.matchUuid(text, start, text.length);
      int end = uuidEnd > 0 ? uuidEnd : Ascii.skipAlphanumeric(text, start, text.length, "");
      if (end - start >= MIN_CODE_LENGTH && resemblesSecret(text, start, end, uuidEnd > 0)) {
        String word = new String(text, start, Math.min(end - start, MAX_WORD_LENGTH), ISO_8859_1);
        if (!known) {
          secretFound |= !knownWords.contains(word) && !isToken(word);
        } else if (knownWords.size() < MAX_WORD_COUNT && knownWords.add(word)) {
          knownBytes += MAX_WORD_LENGTH + word.length();
        }
      }
      start = end + 1;
    }
    return text;
  }

  private boolean isToken(String word) {
    return credentials.getCredentials().stream().anyMatch(each -> each.token().contains(word));
  }

  /** Requests without a response are common in a race with a retry, so their ids do not count. */
  private boolean resemblesSecret(byte[] text, int start, int end, boolean uuid) {
    int length = end - start;
    int digitCount = Shapes.countDigits(text, start, end);
    if (credentials.getUnreadContent() == UnreadContent.ABSENT_RESPONSE) {
      return !uuid && Sensitivity.LINK.coversValue(text, start, end);
    } else if (digitCount == length) {
      return length <= MAX_CODE_DIGIT_COUNT || length >= Sensitivity.MIN_TOKEN_LENGTH;
    }
    return digitCount > 0
        || length >= Sensitivity.MIN_TOKEN_LENGTH
        || (length >= MIN_PASSWORD_LENGTH && hasRandomCase(text, start, end));
  }

  /** A name in camel case has fewer capitals. */
  private static boolean hasRandomCase(byte[] text, int start, int end) {
    int capitalCount = 0;
    for (int index = start; index < end; index++) {
      capitalCount += Ascii.isUpperCase(text[index]) ? 1 : 0;
    }
    return 3 * capitalCount >= end - start && capitalCount < end - start;
  }
}
