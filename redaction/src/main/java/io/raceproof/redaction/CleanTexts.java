package io.raceproof.redaction;

import io.raceproof.payload.format.PackedBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Short texts that recur in many entries, such as a content type or a path, and in which no rule
 * finds a shape, a name or an encoding. Only an entry's own secrets can occur in them. Thread-safe.
 */
final class CleanTexts {
  static final int MAX_LENGTH = 160;
  private static final int SLOT_BITS = 9;

  /** Direct-mapped. Threads share its immutable entries without synchronization. */
  private final @Nullable Text[] slots = new Text[1 << SLOT_BITS];

  private static final class Text {
    final byte[] bytes;

    Text(byte[] bytes) {
      this.bytes = bytes.clone();
    }
  }

  boolean containsText(byte[] text) {
    Text cached = slots[findSlot(text)];
    return cached != null && Arrays.equals(cached.bytes, text);
  }

  void addText(byte[] text) {
    slots[findSlot(text)] = new Text(text);
  }

  private static int findSlot(byte[] text) {
    long head = PackedBytes.readWord(text, 0);
    long tail = PackedBytes.readWord(text, Math.max(0, text.length - Long.BYTES));
    return (int)
        (((head + 31 * tail + text.length) * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SLOT_BITS));
  }
}
