package io.raceproof.payload.format;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;

/** Replaces ranges of a text in ascending order. It copies nothing until the first replacement. */
public final class Edits {
  private final byte[] text;
  private final int textEnd;
  private int copiedEnd;
  private @Nullable ByteArrayOutputStream output;

  public Edits(byte[] text, int start, int end) {
    this.text = text;
    copiedEnd = start;
    textEnd = end;
  }

  /** A null {@code replacement} keeps the range. */
  public void replaceRange(int start, int end, byte @Nullable [] replacement) {
    if (replacement != null) {
      if (output == null) {
        output = new ByteArrayOutputStream(textEnd - copiedEnd);
      }
      output.write(text, copiedEnd, start - copiedEnd);
      output.writeBytes(replacement);
      copiedEnd = end;
    }
  }

  boolean hasReplacementAfter(int index) {
    return copiedEnd > index;
  }

  /** Returns the edited text, or null if nothing was replaced. Call it once. */
  public byte @Nullable [] buildResult() {
    if (output == null) {
      return null;
    }
    output.write(text, copiedEnd, textEnd - copiedEnd);
    return output.toByteArray();
  }

  /** As {@link #buildResult}, after visiting the text from {@code errorIndex} on as unparsed. */
  byte @Nullable [] buildPartialResult(int errorIndex, DocumentVisitor visitor) {
    int start = Math.max(errorIndex, copiedEnd);
    replaceRange(start, textEnd, visitor.visitValue(ValueType.UNPARSED, text, start, textEnd));
    return buildResult();
  }
}
