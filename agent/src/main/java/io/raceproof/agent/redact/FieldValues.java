package io.raceproof.agent.redact;

import io.raceproof.payload.serial.JavaSerialization;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * Replaces the values of named fields in JSON, forms, queries and Java-serialized objects. Names
 * match whatever their letter case, underscores and dashes. Immutable.
 */
final class FieldValues {
  private final Set<String> names = new HashSet<>();

  /** Indexed by a name's last two characters, to reject most names without reading them. */
  private final boolean[] knownSuffixes = new boolean[1 << 10];

  FieldValues(Collection<String> fieldNames) {
    for (String fieldName : fieldNames) {
      String name = normalizeName(fieldName);
      if (name.length() < 2) {
        throw new IllegalArgumentException(
            "a redacted field name needs 2 characters: '" + fieldName + "'");
      }
      names.add(name);
      char last = name.charAt(name.length() - 1);
      for (char previous : new char[] {name.charAt(name.length() - 2), '_', '-'}) {
        knownSuffixes[hashSuffix(previous, last)] = true;
      }
    }
  }

  boolean containsName(String name) {
    int length = name.length();
    return length >= 2
        && knownSuffixes[hashSuffix(name.charAt(length - 2), name.charAt(length - 1))]
        && names.contains(normalizeName(name));
  }

  /** Returns {@code text} itself if it holds none of the fields, and otherwise a redacted copy. */
  byte[] redact(byte[] text, Tokenizer tokenizer) {
    byte[] result = JavaSerialization.hasHeader(text) ? redactObject(text, tokenizer) : text;
    for (int index = 2; index < text.length; index++) {
      byte separator = text[index];
      if ((separator == ':' || separator == '=') && followsName(text, index)) {
        result = result == text ? text.clone() : result;
        index =
            separator == '='
                ? replaceUntil("&;\" \r\n", result, index + 1, tokenizer)
                : replaceJson(result, index + 1, tokenizer);
      }
    }
    return result;
  }

  private byte[] redactObject(byte[] stream, Tokenizer tokenizer) {
    Set<JavaSerialization.Range> ranges = JavaSerialization.findStrings(stream, this::containsName);
    byte[] result = ranges.isEmpty() ? stream : stream.clone();
    ranges.forEach(range -> tokenizer.replaceText(result, range.start(), range.end()));
    return result;
  }

  private boolean followsName(byte[] text, int separatorIndex) {
    int end = separatorIndex;
    if (text[separatorIndex] == ':') {
      do {
        end--;
      } while (end > 0 && text[end] == ' ');
      if (text[end] != '"') {
        return false;
      }
      end -= end > 0 && text[end - 1] == '\\' ? 1 : 0;
    }
    if (end < 2 || !knownSuffixes[hashSuffix(text[end - 2], text[end - 1])]) {
      return false;
    }
    int start = end;
    while (start > 0
        && (Character.isLetterOrDigit(text[start - 1])
            || text[start - 1] == '_'
            || text[start - 1] == '-')) {
      start--;
    }
    return containsName(new String(text, start, end - start, StandardCharsets.ISO_8859_1));
  }

  /** Replaces each string and number of the JSON value at {@code start}, and returns its end. */
  private static int replaceJson(byte[] text, int start, Tokenizer tokenizer) {
    int depth = 0;
    int index = start;
    while (index < text.length) {
      byte character = text[index];
      if (character == '"') {
        int end = findStringEnd(text, index + 1);
        if (end + 1 >= text.length || text[end + 1] != ':') {
          tokenizer.replaceText(text, index + 1, end);
        }
        index = end + 1;
      } else if (character == '\\') {
        // A string of a document that is itself nested in a JSON string.
        index = replaceNestedString(text, Math.min(index + 2, text.length), tokenizer);
      } else if (CardNumbers.isDigit(character)) {
        index = replaceUntil(",}]eE \t\r\n", text, index, tokenizer);
      } else if (character == '{' || character == '[') {
        depth++;
        index++;
      } else if (Character.isWhitespace(character) || character == '-') {
        index++;
        continue;
      } else {
        depth -= character == '}' || character == ']' ? 1 : 0;
        index++;
      }
      if (depth <= 0) {
        break;
      }
    }
    return index;
  }

  /** The string ends at a quote that has exactly one backslash before it. */
  private static int replaceNestedString(byte[] text, int start, Tokenizer tokenizer) {
    int end = start;
    while (end < text.length
        && !(text[end] == '\\'
            && text[end - 1] != '\\'
            && end + 1 < text.length
            && text[end + 1] == '"')) {
      end++;
    }
    tokenizer.replaceText(text, start, end);
    return end + 2;
  }

  private static int findStringEnd(byte[] text, int start) {
    int index = start;
    while (index < text.length && text[index] != '"') {
      index += text[index] == '\\' ? 2 : 1;
    }
    return Math.min(index, text.length);
  }

  private static int replaceUntil(String terminators, byte[] text, int start, Tokenizer tokenizer) {
    int end = start;
    while (end < text.length && terminators.indexOf(text[end]) < 0) {
      end++;
    }
    tokenizer.replaceText(text, start, end);
    return end;
  }

  private static int hashSuffix(int previous, int last) {
    return ((previous & 31) << 5) | (last & 31);
  }

  static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replace("_", "").replace("-", "");
  }
}
