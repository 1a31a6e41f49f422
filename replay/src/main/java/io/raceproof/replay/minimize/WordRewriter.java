package io.raceproof.replay.minimize;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.Format;
import io.raceproof.payload.format.NestingBudget;
import io.raceproof.payload.format.PercentEncoding;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.api.ValueRewriter;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits values of any format into words. Replacing words, not whole strings, keeps a value equal
 * to its occurrences in keys, paths and sentences. Text has one character for each byte here. Not
 * thread-safe.
 */
final class WordRewriter implements ValueRewriter, DocumentVisitor {
  static final Pattern WORD = Pattern.compile("[A-Za-z0-9\\x80-\\xff]+");

  /** Shorter runs of letters occur in binary numbers by chance. */
  private static final Pattern BINARY_WORD = Pattern.compile("[A-Za-z0-9]{4,}");

  private static final Pattern IDENTIFIER =
      Pattern.compile("[@#$]?(?:[A-Za-z_.:\\[\\]-]++\\d{0,2}+){1,8}+");

  /** Parts of plain text that are not a sequence of data words. */
  private static final Pattern SPECIAL_PART =
      Pattern.compile(
          "(?<![\\w%])(?:"
              + "(?<syntax>\\d{4}-\\d\\d-\\d\\d(?:[T ]\\d\\d:[\\d:.+Z-]++)?(?![\\w-])"
              + "|\\d++\\.\\d++(?![\\w.])|redacted[\\w-]{30,}+|(?:Bearer|Basic)(?= )"
              + "|(?<=[?&]|; )[A-Za-z_]{1,32}+(?==)|^[A-Za-z_]{1,32}+(?==[^=]))"
              + "|(?<base64>(?<![-+])[\\w+-]{12,}+={0,2}+(?![%@]))"
              + "|(?<escaped>(?<![.+-])[\\w.+-]*+%\\p{XDigit}{2}[\\w.+%-]*+))");

  private static final Pattern FILE_NAME = Pattern.compile("(?<=filename=\")[^\"]*");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?\\d++(?:\\.\\d++)?(?:[eE][-+]?\\d{1,3})?");

  /** An integer that is more likely to identify someone than to be an amount. */
  private static final Pattern LONG_INTEGER = Pattern.compile("\\d{9,}");

  /** The fields of a JWT's header, and type tags. */
  private static final Set<String> SYNTAX_FIELDS = Set.of("alg", "typ", "kid", "@class", "@type");

  /** Decides the replacement of each word. */
  interface Words {
    /** {@code rank} is that of the whole value, if a service received it. */
    String rewriteWord(String name, String word, Rank rank);

    void visitSyntax(String text);
  }

  private final Words words;
  private NestingBudget budget = new NestingBudget();
  private String name = "";

  WordRewriter(Words words) {
    this.words = words;
  }

  @Override
  public Bytes rewriteValue(String valueName, Bytes value) {
    name = valueName;
    budget = new NestingBudget();
    byte[] rewritten = visitValue(ValueType.STRING, value.unwrap(), 0, value.length());
    return rewritten == null ? value : Bytes.wrap(rewritten);
  }

  @Override
  public Bytes rewriteName(Bytes fieldName) {
    byte[] rewritten = visitName(fieldName.unwrap(), 0, fieldName.length());
    return rewritten == null ? fieldName : Bytes.wrap(rewritten);
  }

  @Override
  public void visitSyntax(String text) {
    words.visitSyntax(new String(Bytes.ofUtf8(text).unwrap(), ISO_8859_1));
  }

  @Override
  public void beginFields() {}

  @Override
  public void beginElements() {}

  @Override
  public void endContainer() {}

  /** A name that is no identifier is a map's key, which is data. */
  @Override
  public byte @Nullable [] visitName(byte[] text, int start, int end) {
    String fieldName = new String(text, start, end - start, ISO_8859_1);
    if (IDENTIFIER.matcher(fieldName).matches() || NUMBER.matcher(fieldName).matches()) {
      name = fieldName;
      words.visitSyntax(fieldName);
      return null;
    }
    name = "entry";
    return visitValue(ValueType.STRING, text, start, end);
  }

  @Override
  public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
    byte[] content = Arrays.copyOfRange(text, start, end);
    String value = new String(content, ISO_8859_1);
    if ((NUMBER.matcher(value).matches() && !LONG_INTEGER.matcher(value).matches())
        || type == ValueType.CONSTANT
        || SYNTAX_FIELDS.contains(name)
        || name.startsWith("xmlns")
        || Ascii.hasPrefix(text, start, end, "?xml ")) {
      words.visitSyntax(value);
      return null;
    } else if (name.equals("#headers")) {
      return rewritePartHeaders(content);
    }
    Format format = type == ValueType.UNPARSED ? null : Format.detectFormat(text, start, end);
    if (!budget.enterDocument(format == null ? Format.FORM : format, end - start)) {
      return null;
    }
    String outerName = name;
    byte[] rewritten =
        format == null ? rewritePlainText(content) : format.visitDocument(text, start, end, this);
    name = outerName;
    budget.exitDocument();
    return rewritten;
  }

  private byte @Nullable [] rewritePartHeaders(byte[] content) {
    String text = new String(content, ISO_8859_1);
    Edits edits = new Edits(content, 0, content.length);
    Matcher fileName = FILE_NAME.matcher(text);
    if (fileName.find()) {
      rewriteWords(WORD.matcher(text).region(fileName.start(), fileName.end()), Rank.TEXT, edits);
    }
    return edits.buildResult();
  }

  private byte @Nullable [] rewritePlainText(byte[] content) {
    String text = new String(content, ISO_8859_1);
    Edits edits = new Edits(content, 0, content.length);
    if (Ascii.isBinary(content, 0, content.length)
        || Bytes.wrap(content).toUtf8().indexOf(0xfffd) >= 0) {
      rewriteWords(BINARY_WORD.matcher(text), Rank.WORD, edits);
      return edits.buildResult();
    }
    Rank rank = rankValue(text);
    int plainStart = 0;
    for (Matcher part = SPECIAL_PART.matcher(text); part.find(); ) {
      int start = part.start();
      int end = part.end();
      byte[] base64 =
          part.group("base64") == null ? null : decodeReadableBase64(content, start, end);
      if (part.group("base64") != null && base64 == null) {
        continue;
      }
      rewriteWords(WORD.matcher(text).region(plainStart, start), rank, edits);
      plainStart = end;
      if (part.group("syntax") != null) {
        words.visitSyntax(part.group());
        continue;
      }
      byte[] decoded =
          base64 == null ? PercentEncoding.decodeText(content, start, end, false) : base64;
      byte[] rewritten = visitValue(ValueType.STRING, decoded, 0, decoded.length);
      if (rewritten != null) {
        edits.replaceRange(
            start,
            end,
            base64 == null
                ? PercentEncoding.encodeLike(rewritten, content, start, end, false)
                : Base64Format.encodeLike(rewritten, content, start, end));
      }
    }
    rewriteWords(WORD.matcher(text).region(plainStart, content.length), rank, edits);
    return edits.buildResult();
  }

  private static Rank rankValue(String text) {
    if (text.matches("[A-Z_,-]+")) {
      return Rank.SYMBOL;
    }
    return text.matches("\\d+|[a-z][A-Za-z_./-]*") ? Rank.WORD : Rank.TEXT;
  }

  private static byte @Nullable [] decodeReadableBase64(byte[] text, int start, int end) {
    byte[] decoded = Base64Format.decodeText(text, start, end);
    return decoded != null && new String(decoded, ISO_8859_1).matches("[ -~]+|(?s)\\{\".*}")
        ? decoded
        : null;
  }

  private void rewriteWords(Matcher word, Rank rank, Edits edits) {
    while (word.find()) {
      String replacement = words.rewriteWord(name, word.group(), rank);
      if (!replacement.equals(word.group())) {
        edits.replaceRange(word.start(), word.end(), replacement.getBytes(ISO_8859_1));
      }
    }
  }
}
