package io.raceproof.payload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Format;
import io.raceproof.payload.format.NestingBudget;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses content of any {@link Format} into a tree for comparison. Unequal data gives unequal
 * trees. Encoding is not data: field order, escapes, compression, wrapping, multipart boundaries
 * and the quotes around a number make no difference.
 *
 * <p>Two escapes keep texts distinct. Bytes that are not UTF-8 become U+FFFD followed by their
 * ISO-8859-1 decoding. The string {@code null} inside a document gains a leading backslash.
 */
public final class Documents {
  private static final char BINARY_MARK = 0xfffd;
  private static final Pattern JSON_START = Pattern.compile(BINARY_MARK + "?[{\\[]");
  private static final Pattern NULL_STRING = Pattern.compile("\\\\*null");

  private final NestingBudget budget = new NestingBudget();

  private Documents() {}

  /** Detects the format and unwraps nested encodings. Malformed content is one text. */
  public static Document parseDocument(Bytes content) {
    return new Documents().parseRange(content.unwrap(), 0, content.length());
  }

  private Document parseRange(byte[] text, int start, int end) {
    Format format = Format.detectFormat(text, start, end);
    Document document = null;
    if (format != null && budget.enterDocument(format, end - start)) {
      document = parseFormat(format, text, start, end);
      budget.exitDocument();
    }
    return document == null || (format == Format.BASE64 && isMalformedJson(document))
        ? new Document.Text(decodeText(text, start, end))
        : document;
  }

  /**
   * A short random id may decode to bytes between brackets, and must still equal its other uses.
   */
  private static boolean isMalformedJson(Document unwrapped) {
    return unwrapped instanceof Document.Text content
        && JSON_START.matcher(content.text()).lookingAt();
  }

  private @Nullable Document parseFormat(Format format, byte[] text, int start, int end) {
    if (format == Format.JAVA_SERIALIZATION) {
      Bytes stream = Bytes.wrap(Arrays.copyOfRange(text, start, end));
      Bytes json = JavaSerialization.convertToTypedJson(stream);
      return json.equals(stream) ? null : parseFormat(Format.JSON, json.unwrap(), 0, json.length());
    }
    TreeBuilder builder = new TreeBuilder(format != Format.JSON);
    format.visitDocument(text, start, end, builder);
    return builder.buildRoot();
  }

  private static String decodeText(byte[] text, int start, int end) {
    String decoded = new String(text, start, end - start, UTF_8);
    return decoded.indexOf(BINARY_MARK) < 0
        ? decoded
        : BINARY_MARK + new String(text, start, end - start, ISO_8859_1);
  }

  /** An open container. If it is {@code named}, each child has the name at its index. */
  private record Container(boolean named, List<String> names, List<Document> children) {
    Container(boolean named) {
      this(named, new ArrayList<>(), new ArrayList<>());
    }
  }

  private final class TreeBuilder implements DocumentVisitor {
    private final boolean namesMayRepeat;
    private final Deque<Container> parents = new ArrayDeque<>();
    private Container current = new Container(false);
    private boolean malformed;

    TreeBuilder(boolean namesMayRepeat) {
      this.namesMayRepeat = namesMayRepeat;
    }

    @Nullable Document buildRoot() {
      return malformed || current.children.size() != 1 ? null : current.children.get(0);
    }

    @Override
    public void beginFields() {
      parents.push(current);
      current = new Container(true);
    }

    @Override
    public void beginElements() {
      parents.push(current);
      current = new Container(false);
    }

    @Override
    public void endContainer() {
      Document document =
          current.named ? groupFields() : new Document.Elements(List.copyOf(current.children));
      current = parents.pop();
      current.children.add(document);
    }

    private Document groupFields() {
      Map<String, List<Document>> groups = new LinkedHashMap<>();
      for (int index = 0; index < current.names.size(); index++) {
        groups
            .computeIfAbsent(current.names.get(index), name -> new ArrayList<>())
            .add(current.children.get(index));
      }
      malformed |= !namesMayRepeat && groups.size() < current.names.size();
      Map<String, Document> fields = new LinkedHashMap<>();
      groups.forEach(
          (name, values) ->
              fields.put(
                  name,
                  values.size() == 1 ? values.get(0) : new Document.Elements(List.copyOf(values))));
      return new Document.Fields(Collections.unmodifiableMap(fields));
    }

    @Override
    public byte @Nullable [] visitName(byte[] text, int start, int end) {
      current.names.add(decodeText(text, start, end));
      return null;
    }

    @Override
    public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
      malformed |= type == ValueType.UNPARSED;
      current.children.add(
          type == ValueType.STRING
              ? escapeNull(parseRange(text, start, end))
              : new Document.Text(decodeText(text, start, end)));
      return null;
    }

    private static Document escapeNull(Document value) {
      return value instanceof Document.Text string && NULL_STRING.matcher(string.text()).matches()
          ? new Document.Text("\\" + string.text())
          : value;
    }
  }
}
