package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses XML without resolving declared entities. An element with only text is a value. Any other
 * has fields: its attributes, its children, {@code #text} and {@code #markup}. The JDK's parsers
 * report no byte offsets, which replacing a value without changing other bytes requires.
 */
final class XmlFormat {
  private static final byte[] TEXT_NAME = "#text".getBytes(UTF_8);
  private static final byte[] MARKUP_NAME = "#markup".getBytes(UTF_8);
  private static final String CDATA_PREFIX = "<![CDATA[";
  private static final Pattern REFERENCE =
      Pattern.compile("&(?:#(\\d{1,6})|#x(\\p{XDigit}{1,5})|[a-z]{2,4});");
  private static final Map<String, String> ENTITIES =
      Map.of("&amp;", "&", "&lt;", "<", "&gt;", ">", "&quot;", "\"", "&apos;", "'");

  private final byte[] text;
  private final int end;
  private final DocumentVisitor visitor;
  private final Edits edits;
  private final Deque<String> endTags = new ArrayDeque<>();
  private int index;

  XmlFormat(byte[] text, int start, int end, DocumentVisitor visitor) {
    this.text = text;
    this.end = end;
    this.visitor = visitor;
    edits = new Edits(text, start, end);
    index = Format.skipPreamble(text, start, end);
  }

  byte @Nullable [] visitDocument() {
    visitor.beginFields();
    while (index < end || !endTags.isEmpty()) {
      if (index == end || !parseNode()) {
        return edits.buildPartialResult(index, visitor);
      }
    }
    visitor.endContainer();
    return edits.buildResult();
  }

  private boolean parseNode() {
    if (text[index] != '<') {
      int textEnd = Ascii.findText(text, index, end, "<");
      if (Ascii.skipWhitespace(text, index, textEnd) < textEnd) {
        visitor.visitName(TEXT_NAME, 0, TEXT_NAME.length);
        visitText(index, textEnd);
      }
      index = textEnd;
      return true;
    } else if (isAt("</")) {
      if (endTags.isEmpty() || !consumeText(endTags.pop()) || !consumeText(">")) {
        return false;
      }
      visitor.endContainer();
      return true;
    } else if (isAt(CDATA_PREFIX)) {
      return parseSection(TEXT_NAME, CDATA_PREFIX, "]]>");
    } else if (isAt("<!--")) {
      return parseSection(MARKUP_NAME, "<!--", "-->");
    } else if (isAt("<?") || isAt("<!")) {
      return parseSection(MARKUP_NAME, "<", ">");
    }
    return endTags.size() < Format.MAX_DEPTH && parseElement();
  }

  private boolean parseSection(byte[] name, String prefix, String suffix) {
    int start = index + prefix.length();
    int close = Ascii.findText(text, start, end, suffix);
    visitor.visitName(name, 0, name.length);
    edits.replaceRange(start, close, visitor.visitValue(ValueType.STRING, text, start, close));
    index = Math.min(end, close + suffix.length());
    return close < end;
  }

  private boolean parseElement() {
    int nameEnd = findNameEnd(index + 1);
    if (nameEnd == index + 1 || nameEnd == end || " \t\r\n/>".indexOf(text[nameEnd]) < 0) {
      return false;
    }
    visitor.visitName(text, index + 1, nameEnd);
    String endTag = "</" + new String(text, index + 1, nameEnd - index - 1, ISO_8859_1);
    index = nameEnd;
    int textEnd = Ascii.findText(text, index, end, "<");
    if (isAt(">") && Ascii.hasPrefix(text, textEnd, end, endTag + ">")) {
      visitText(index + 1, textEnd);
      index = textEnd + endTag.length() + 1;
      return true;
    }
    visitor.beginFields();
    while (!consumeText(">")) {
      if (consumeText("/>")) {
        visitor.endContainer();
        return true;
      } else if (!parseAttribute()) {
        return false;
      }
    }
    endTags.push(endTag);
    return true;
  }

  private boolean parseAttribute() {
    int nameStart = index;
    index = findNameEnd(index);
    visitor.visitName(text, nameStart, index);
    boolean quoted = consumeText("=") && (consumeText("\"") || consumeText("'"));
    int close =
        quoted ? Ascii.findText(text, index, end, Character.toString(text[index - 1])) : end;
    if (close == end) {
      index = nameStart;
      return false;
    }
    visitText(index, close);
    index = close + 1;
    return true;
  }

  private int findNameEnd(int start) {
    int position = start;
    while (position < end
        && (Ascii.isAlphanumeric(text[position])
            || text[position] < 0
            || "_-.:".indexOf(text[position]) >= 0)) {
      position++;
    }
    return start < end && Ascii.isDigit(text[start]) ? start : position;
  }

  private boolean isAt(String prefix) {
    return Ascii.hasPrefix(text, index, end, prefix);
  }

  private boolean consumeText(String expected) {
    index = Ascii.skipWhitespace(text, index, end);
    boolean found = isAt(expected);
    index += found ? expected.length() : 0;
    return found;
  }

  private void visitText(int start, int close) {
    byte[] replacement;
    if (Ascii.findText(text, start, close, "&") == close) {
      replacement = visitor.visitValue(ValueType.STRING, text, start, close);
    } else {
      byte[] decoded =
          REFERENCE
              .matcher(new String(text, start, close - start, ISO_8859_1))
              .replaceAll(reference -> Matcher.quoteReplacement(resolveReference(reference)))
              .getBytes(ISO_8859_1);
      replacement = visitor.visitValue(ValueType.STRING, decoded, 0, decoded.length);
    }
    if (replacement != null) {
      String encoded = new String(replacement, ISO_8859_1).replace("&", "&amp;");
      for (Map.Entry<String, String> entity : ENTITIES.entrySet()) {
        // A character that the original has unescaped needs no escape here.
        if (!entity.getValue().equals("&")
            && Ascii.findText(text, start, close, entity.getValue()) == close) {
          encoded = encoded.replace(entity.getValue(), entity.getKey());
        }
      }
      edits.replaceRange(start, close, encoded.getBytes(ISO_8859_1));
    }
  }

  /** Returns one character for each byte of the referenced text in UTF-8. */
  private static String resolveReference(MatchResult reference) {
    String decimal = reference.group(1);
    String hexadecimal = reference.group(2);
    if (decimal == null && hexadecimal == null) {
      return ENTITIES.getOrDefault(reference.group(), reference.group());
    }
    int codePoint = decimal != null ? Integer.parseInt(decimal) : Integer.parseInt(hexadecimal, 16);
    return new String(Character.toString(codePoint).getBytes(UTF_8), ISO_8859_1);
  }
}
