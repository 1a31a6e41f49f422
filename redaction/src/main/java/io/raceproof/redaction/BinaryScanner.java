package io.raceproof.redaction;

import io.raceproof.payload.format.ByteTable;
import io.raceproof.payload.format.PercentEncoding;

/**
 * Skips the parts of binary content whose printable runs are too short for a shape or a name. The
 * caller handles e-mail addresses and known secrets, which may have any bytes. Not thread-safe.
 */
final class BinaryScanner {
  private static final int MIN_SHAPE_LENGTH = 9;

  /** A name of two letters and its separator. */
  private static final int MIN_NAME_RUN_LENGTH = 3;

  /** The length from which a run that ends in this byte must be inspected; 0 if unprintable. */
  private static final byte[] RUN_LIMITS =
      ByteTable.createTable(
          character -> {
            if ((byte) character < ' ' && character != '\t') {
              return 0;
            }
            return NamedValue.isSeparator(character) ? MIN_NAME_RUN_LENGTH : MIN_SHAPE_LENGTH;
          });

  private final byte[] text;
  private final int end;
  private int escapeIndex = -1;
  private int escapedComponentStart;

  BinaryScanner(byte[] text, int end) {
    this.text = text;
    this.end = end;
  }

  /**
   * Returns the start of the first run to inspect, which is {@code start} or at most {@code limit}.
   * {@code start} must not decrease between calls.
   */
  int skipShortRuns(int start, int limit) {
    int scanEnd = Math.min(limit, findEscapedComponent(start));
    int runLength = 0;
    int index = start;
    for (; index < scanEnd; index++) {
      int runLimit = RUN_LIMITS[text[index] & 0xff];
      // Unprintable bytes take no branch: their limit wraps around, and their mask is 0.
      if (runLength >= ((runLimit - 1) & 0xff)) {
        break;
      }
      runLength = (runLength + 1) & (-runLimit >> 31);
    }
    return index - runLength;
  }

  /** A URL component with a percent escape is decoded from its start, across binary bytes. */
  private int findEscapedComponent(int start) {
    if (escapeIndex < start) {
      escapeIndex = PercentEncoding.findEscape(text, start, end);
      escapedComponentStart = escapeIndex;
      while (escapeIndex < end
          && escapedComponentStart > start
          && !TextRedaction.isComponentDelimiter(text[escapedComponentStart - 1])) {
        escapedComponentStart--;
      }
    }
    return escapedComponentStart;
  }
}
