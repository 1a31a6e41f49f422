package io.raceproof.payload.format;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import org.jspecify.annotations.Nullable;

/** Parses URL-encoded forms and queries. */
final class FormFormat {
  private FormFormat() {}

  /** A form starts with a name and has no whitespace. Base64 padding does not make one. */
  static boolean isForm(byte[] text, int start, int end) {
    int separator = start;
    while (separator < end && text[separator] != '=' && text[separator] != ' ') {
      separator++;
    }
    if (separator == start
        || separator >= end - 1
        || text[separator] != '='
        || text[separator + 1] == '=') {
      return false;
    }
    for (int index = start; index < end; index++) {
      byte character = text[index];
      if (!Ascii.isAlphanumeric(character)
          && (index < separator
              ? "_-.[]%+$&".indexOf(character) < 0
              : (character & 0xff) <= ' ' || character == ';' || character == '"')) {
        return false;
      }
    }
    return true;
  }

  static byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    Edits edits = new Edits(text, start, end);
    visitor.beginFields();
    for (int index = start; index < end; ) {
      int pairEnd = Ascii.findText(text, index, end, "&");
      int nameEnd = Ascii.findText(text, index, pairEnd, "=");
      byte[] name = PercentEncoding.decodeText(text, index, nameEnd, true);
      replaceComponent(edits, text, index, nameEnd, visitor.visitName(name, 0, name.length));
      int valueStart = Math.min(nameEnd + 1, pairEnd);
      byte[] value = PercentEncoding.decodeText(text, valueStart, pairEnd, true);
      replaceComponent(
          edits,
          text,
          valueStart,
          pairEnd,
          visitor.visitValue(ValueType.STRING, value, 0, value.length));
      index = pairEnd + 1;
    }
    visitor.endContainer();
    return edits.buildResult();
  }

  private static void replaceComponent(
      Edits edits, byte[] text, int start, int end, byte @Nullable [] content) {
    if (content != null) {
      edits.replaceRange(start, end, PercentEncoding.encodeLike(content, text, start, end, true));
    }
  }
}
