package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Envelopes;
import io.raceproof.payload.format.PackedBytes;
import io.raceproof.payload.token.CardNumbers;
import io.raceproof.redaction.NameClassifier.Name;

/**
 * Skips the JSON in which {@link DocumentRedaction} would neither replace nor learn anything: inert
 * values under names that say nothing. It stops at everything else, such as an escape or a syntax
 * error. Each private {@code skip} method returns the end of what starts at {@code start}, or -1.
 * An instance serves one text and one set of secrets. Not thread-safe.
 */
final class CleanJsonScanner {
  /** A repeated container spans most of its document, so it is among the first. */
  private static final int MAX_REPETITION_CHECK_COUNT = 16;

  private static final byte[] REPLACEMENT = {};
  private static final Envelopes.ContentRewriter MESSAGE_DETECTOR =
      (text, start, end) -> REPLACEMENT;

  private final DocumentRedaction document;
  private final NameClassifier names;
  private final SecretFilter filter;
  private final byte[] text;
  private final int end;
  private int repetitionCheckCount;

  CleanJsonScanner(DocumentRedaction document, byte[] text, int end) {
    this.document = document;
    names = document.names;
    filter = document.credentials.getFilter();
    this.text = text;
    this.end = end;
  }

  /**
   * As {@link DocumentVisitor#skipChildren}. {@code depth} counts the containers that this instance
   * has entered.
   */
  int skipChildren(int start, boolean named, int depth) {
    int skippedEnd = start;
    for (int index = start; ; index++) {
      index = skipWhitespace(index);
      index = named ? skipMember(index, depth) : skipValue(index, depth);
      int next = index < 0 ? end : skipWhitespace(index);
      if (next == end) {
        return skippedEnd;
      } else if (text[next] != ',') {
        return text[next] == '}' || text[next] == ']' ? index : skippedEnd;
      }
      skippedEnd = index;
      index = next;
    }
  }

  private int skipWhitespace(int start) {
    return start < end && text[start] > ' ' ? start : Ascii.skipWhitespace(text, start, end);
  }

  private int skipMember(int start, int depth) {
    if (start == end || text[start] != '"') {
      return -1;
    }
    // A name with an escape is not plain.
    int nameEnd = PackedBytes.findEither(text, start + 1, end, '"', '"');
    if (nameEnd == end) {
      return -1;
    }
    Name name = names.classifyName(text, start + 1, nameEnd);
    int colonIndex = skipWhitespace(nameEnd + 1);
    if (!name.neutral || colonIndex == end || text[colonIndex] != ':') {
      return -1;
    }
    int valueStart = skipWhitespace(colonIndex + 1);
    return name.label ? skipLabel(valueStart) : skipValue(valueStart, depth);
  }

  private int skipLabel(int start) {
    int valueEnd = skipValue(start, DocumentVisitor.MAX_SKIPPED_DEPTH);
    boolean namesSiblings =
        valueEnd >= 0
            && text[start] == '"'
            && Ascii.findText(text, start + 1, valueEnd, " ") == valueEnd
            && names.classifyName(text, start + 1, valueEnd - 1).sensitivity.isSensitive();
    return namesSiblings ? -1 : valueEnd;
  }

  private int skipValue(int start, int depth) {
    int first = start < end ? text[start] : 0;
    if (first == '"') {
      return skipString(start + 1);
    } else if (Ascii.isDigit(first) || first == '-') {
      return skipNumber(start);
    } else if (first == '{' || first == '[') {
      return depth < DocumentVisitor.MAX_SKIPPED_DEPTH ? skipContainer(start, depth) : -1;
    }
    String constant = first == 't' ? "true" : first == 'f' ? "false" : "null";
    return Ascii.hasPrefix(text, start, end, constant) ? start + constant.length() : -1;
  }

  private int skipContainer(int start, int depth) {
    if (repetitionCheckCount < MAX_REPETITION_CHECK_COUNT) {
      repetitionCheckCount++;
      int length = document.matchCleanContainer(text, start, end);
      if (length > 0) {
        return start + length;
      }
    }
    boolean named = text[start] == '{';
    int index = skipWhitespace(skipChildren(start + 1, named, depth + 1));
    if (index == end || text[index] != (named ? '}' : ']')) {
      return -1;
    }
    if (index - start > text.length / 2) {
      document.addCleanContainer(text, start, index + 1);
    }
    return index + 1;
  }

  /** {@code start} follows the opening quote. */
  private int skipString(int start) {
    int close = PackedBytes.findEither(text, start, end, '"', '\\');
    boolean clean =
        close < end
            && text[close] == '"'
            && InertValues.isInert(text, start, close)
            && !filter.mayOccurIn(text, start, close)
            && Envelopes.rewriteEncodedMessage(text, start, close, MESSAGE_DETECTOR) == null;
    return clean ? close + 1 : -1;
  }

  private int skipNumber(int start) {
    int digitsEnd = skipDigits(start + 1);
    int numberEnd =
        digitsEnd < end && text[digitsEnd] == '.' ? skipDigits(digitsEnd + 1) : digitsEnd;
    if (numberEnd - start < EntryCredentials.MIN_UNIQUE_LENGTH) {
      return numberEnd;
    }
    // Of the shapes, only a card number can consist of digits alone.
    boolean clean =
        numberEnd == digitsEnd
            && text[start] != '-'
            && CardNumbers.matchCard(text, start, start, numberEnd) < 0
            && !filter.mayOccurIn(text, start, numberEnd);
    return clean ? numberEnd : -1;
  }

  private int skipDigits(int start) {
    int index = start;
    while (index < end && Ascii.isDigit(text[index])) {
      index++;
    }
    return index;
  }
}
