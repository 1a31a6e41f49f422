package io.raceproof.emitter;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.ValueSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the words of an event that could be secrets of one {@link Shape}. A word is a run of Base64
 * characters. Not thread-safe.
 */
final class TokenCandidates {
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int MIN_PASSWORD_LENGTH = 8;
  private static final int MIN_CODE_LENGTH = 6;
  private static final int MAX_CODE_DIGIT_COUNT = 9;
  private static final int MAX_WORD_COUNT = 4096;
  private static final long HASH_MULTIPLIER = 1_099_511_628_211L;

  /**
   * Whether a word first appeared in a read of existing data, by the hash of its hold and itself.
   */
  private final Map<Long, Boolean> storedByWord = new LinkedHashMap<>(16, 0.75f, true);

  private final Shape shape;

  enum Shape {
    /** A long word, except a name such as {@code last_login_time}, or a generated password. */
    TOKEN,
    /**
     * A short word to type: digits, or digits and letters of one case. Most are ids, so one counts
     * as issued only once it is written.
     */
    CODE,
    /**
     * A whole value of {@link EventHold#listSentValues} with any characters. It counts as issued
     * only once it is written.
     */
    VALUE
  }

  TokenCandidates(Shape shape) {
    this.shape = shape;
  }

  boolean containsCandidate(Event event, EventHold hold) {
    return !listHashes(event, hold).isEmpty();
  }

  boolean containsCandidateInKey(Event event) {
    List<Long> hashes = new ArrayList<>();
    for (Access access : event.accesses()) {
      addHashes(Bytes.ofUtf8(access.resource().key()), hashes);
      addHashes(Bytes.ofUtf8(access.resource().field()), hashes);
    }
    return !hashes.isEmpty();
  }

  private List<Long> listHashes(Event event, EventHold hold) {
    List<Bytes> contents =
        shape == Shape.VALUE
            ? hold.listSentValues(event)
            : List.of(event.operation().request(), event.operation().response());
    List<Long> hashes = new ArrayList<>();
    contents.forEach(content -> addHashes(content, hashes));
    return hashes;
  }

  /** A request does not issue what it has found in a store. Pass each hold's events in order. */
  boolean mayContainIssuedToken(Event event, EventHold hold) {
    boolean stored = readsExistingData(event);
    Set<Long> unmatchedHashes = new HashSet<>();
    if (stored) {
      hold.listUnmatchedValues(event).forEach(value -> addHashes(value, unmatchedHashes));
    }
    boolean mayIssue =
        shape == Shape.TOKEN
            || event.accesses().stream().anyMatch(access -> access.type() != AccessType.READ);
    boolean issued = false;
    for (long hash : listHashes(event, hold)) {
      long wordKey = hash * HASH_MULTIPLIER + System.identityHashCode(hold);
      boolean found = stored && !unmatchedHashes.contains(hash);
      if (found || mayIssue) {
        storedByWord.putIfAbsent(wordKey, found);
      }
      issued |= !storedByWord.getOrDefault(wordKey, true);
      if (storedByWord.size() > MAX_WORD_COUNT) {
        storedByWord.remove(storedByWord.keySet().iterator().next());
      }
    }
    return issued;
  }

  /** A SQL query has several accesses for one row, and any other command one for each key. */
  private static boolean readsExistingData(Event event) {
    long foundCount =
        event.accesses().stream()
            .filter(
                access ->
                    !access.before().equals(ValueSummary.UNKNOWN)
                        && !access.before().equals(ValueSummary.ABSENT))
            .count();
    return event.accesses().stream().allMatch(access -> access.type() == AccessType.READ)
        && foundCount > 0
        && (event.operation().protocol().isDatabase() || foundCount == event.accesses().size());
  }

  private void addHashes(Bytes content, Collection<Long> hashes) {
    if (shape != Shape.VALUE) {
      addWordHashes(content.unwrap(), hashes);
    } else if (content.length() >= MIN_CODE_LENGTH) {
      hashes.add(Hashing.hashBytes(content.unwrap()));
    }
  }

  private void addWordHashes(byte[] bytes, Collection<Long> hashes) {
    for (int start = 0, end = 0; start < bytes.length; start = ++end) {
      long hash = 0;
      boolean hasDigit = false;
      boolean hasUpperCase = false;
      boolean hasLowerCase = false;
      boolean hasSeparator = false;
      for (; end < bytes.length; end++) {
        byte character = bytes[end];
        if (character >= '0' && character <= '9') {
          hasDigit = true;
        } else if (character >= 'A' && character <= 'Z') {
          hasUpperCase = true;
        } else if (character >= 'a' && character <= 'z') {
          hasLowerCase = true;
        } else if (character == '_' || character == '-' || character == '+' || character == '/') {
          hasSeparator = true;
        } else {
          break;
        }
        hash = hash * HASH_MULTIPLIER + character;
      }
      int minLength =
          hasDigit && hasUpperCase && hasLowerCase ? MIN_PASSWORD_LENGTH : MIN_TOKEN_LENGTH;
      int length = end - start;
      boolean matches =
          shape == Shape.TOKEN
              ? length >= minLength && (hasDigit || !hasSeparator || (hasUpperCase && hasLowerCase))
              : length >= MIN_CODE_LENGTH
                  && hasDigit
                  && ((hasUpperCase || hasLowerCase)
                      ? hasUpperCase != hasLowerCase && !hasSeparator
                      : length <= MAX_CODE_DIGIT_COUNT);
      if (matches) {
        hashes.add(hash);
      }
    }
  }
}
