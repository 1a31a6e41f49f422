package io.raceproof.redaction;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest ranges in which one entry found nothing to replace. An entry often stores, forwards
 * and returns the same content. A range stays clean only until the entry learns another secret,
 * which replaces its filter. Content is referenced weakly, because no budget covers it. Threads
 * share the immutable ranges without synchronization, and a lost update costs one scan.
 */
final class CleanRanges {
  private static final int CAPACITY = 4;

  private final @Nullable Range[] ranges = new Range[CAPACITY];
  private int nextIndex;

  private record Range(WeakReference<byte[]> text, int start, int end, SecretFilter filter) {}

  /** {@code filter} is the one that the entry had before the range was scanned. */
  void addRange(byte[] text, int start, int end, SecretFilter filter) {
    int index = nextIndex;
    ranges[index] = new Range(new WeakReference<>(text), start, end, filter);
    nextIndex = (index + 1) % CAPACITY;
  }

  /**
   * Returns the length of a clean range of at least {@code minLength} bytes with which {@code
   * text[start, end)} starts, or 0.
   */
  int matchRange(byte[] text, int start, int end, int minLength, SecretFilter filter) {
    for (Range range : ranges) {
      if (range != null && range.filter == filter) {
        int length = range.end - range.start;
        byte[] clean = length >= minLength && length <= end - start ? range.text.get() : null;
        if (clean != null
            && clean[range.start] == text[start]
            && Arrays.equals(clean, range.start, range.end, text, start, start + length)) {
          return length;
        }
      }
    }
    return 0;
  }
}
