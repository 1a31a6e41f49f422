package io.raceproof.payload.format;

/** Bounds the depth and the total size of the documents that one value unwraps to. */
public final class NestingBudget {
  private static final int MAX_NESTING = 12;

  private long remainingBytes = 4L * Compression.MAX_DECOMPRESSED_BYTES;
  private int nesting;
  private boolean used;

  /** The bound charged for the open compressed stream, until its content is charged instead. */
  private long reservedBytes;

  /** Returns whether a document of {@code length} bytes may be parsed. If so, exit it afterward. */
  public boolean enterDocument(Format format, int length) {
    used = true;
    // A form may be a small part of that content.
    remainingBytes += format == Format.FORM ? 0 : reservedBytes;
    reservedBytes = 0;
    long cost = format.isCompressed() ? Compression.getExpansionLimit(length) : length;
    if (nesting == MAX_NESTING || cost > remainingBytes) {
      return false;
    }
    remainingBytes -= cost;
    reservedBytes = format.isCompressed() ? cost : 0;
    nesting++;
    return true;
  }

  public boolean isInOutermostDocument() {
    return nesting == 1;
  }

  /** Whether {@link #enterDocument} was called. */
  public boolean isUsed() {
    return used;
  }

  public void exitDocument() {
    reservedBytes = 0;
    nesting--;
  }
}
