package io.raceproof.replay.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.Format;
import io.raceproof.payload.format.NestingBudget;
import io.raceproof.payload.format.PercentEncoding;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.api.ValueRewriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds known secrets in values of any format and encoding. Not thread-safe. */
final class SecretRewriter implements ValueRewriter, DocumentVisitor {
  private static final Pattern BASE64_RUN = Pattern.compile("[\\w+/-]{12,}+={0,2}+");
  private static final String ELLIPSIS = "...";

  /** No abbreviated text in a report is longer. */
  private static final int MAX_ABBREVIATED_LENGTH = 512;

  /** Decides what becomes of each occurrence. */
  interface Replacer {
    /** Returns the replacement of {@code occurrence}, or null to keep it. */
    byte @Nullable [] replaceOccurrence(Collection<String> matchedSecrets, byte[] occurrence);
  }

  private final SecretIndex secrets;
  private final Replacer replacer;
  private NestingBudget budget = new NestingBudget();

  SecretRewriter(SecretIndex secrets, Replacer replacer) {
    this.secrets = secrets;
    this.replacer = replacer;
  }

  @Override
  public Bytes rewriteValue(String name, Bytes value) {
    budget = new NestingBudget();
    byte[] rewritten = rewriteContent(value.unwrap());
    return rewritten == value.unwrap() ? value : Bytes.wrap(rewritten);
  }

  @Override
  public Bytes rewriteName(Bytes name) {
    return rewriteValue("", name);
  }

  /** Replaces the long secrets in an encoded operation, whose scripts and errors are no values. */
  Bytes rewriteEncoded(Bytes encoded) {
    return Bytes.wrap(replaceLiterals(encoded.unwrap(), SecretIndex.MIN_UNIQUE_LENGTH));
  }

  @Override
  public void visitSyntax(String text) {
    rewriteText("", text);
  }

  @Override
  public void beginFields() {}

  @Override
  public void beginElements() {}

  @Override
  public void endContainer() {}

  @Override
  public byte @Nullable [] visitName(byte[] text, int start, int end) {
    return visitValue(ValueType.UNPARSED, text, start, end);
  }

  @Override
  public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
    byte[] content = Arrays.copyOfRange(text, start, end);
    byte[] rewritten =
        switch (type) {
          case STRING -> rewriteContent(content);
          case UNPARSED -> rewriteEmbedded(replaceLiterals(content, SecretIndex.MIN_LENGTH));
          case NUMBER -> replaceLiterals(content, SecretIndex.MIN_LENGTH);
          case CONSTANT -> content;
        };
    return rewritten == content ? null : rewritten;
  }

  /** This and the following methods return their argument itself if nothing is replaced. */
  private byte[] rewriteContent(byte[] content) {
    Format format = Format.detectFormat(content, 0, content.length);
    if (!budget.enterDocument(format == null ? Format.FORM : format, content.length)) {
      return replaceLiterals(content, SecretIndex.MIN_LENGTH);
    }
    byte[] result;
    if (format == null) {
      result = rewriteEmbedded(replaceLiterals(content, SecretIndex.MIN_LENGTH));
    } else {
      // A secret may itself look like a document.
      result = format.isCompressed() ? content : replaceLiterals(content, getMinLength(format));
      byte[] rewritten = format.visitDocument(result, 0, result.length, this);
      result = rewritten == null ? result : rewritten;
    }
    budget.exitDocument();
    return result;
  }

  private static int getMinLength(Format format) {
    return format == Format.PROTOBUF || format == Format.JAVA_SERIALIZATION
        ? SecretIndex.MIN_UNIQUE_LENGTH
        : SecretIndex.MIN_LENGTH;
  }

  private byte[] rewriteEmbedded(byte[] content) {
    byte[] result = replaceEscaped(replaceEscaped(content, false), true);
    Edits edits = new Edits(result, 0, result.length);
    for (Matcher run = BASE64_RUN.matcher(new String(result, ISO_8859_1)); run.find(); ) {
      byte[] decoded =
          Base64Format.startsReadableContent(result, run.start())
              ? Base64Format.decodeText(result, run.start(), run.end())
              : null;
      byte[] rewritten = decoded == null ? null : rewriteContent(decoded);
      if (rewritten != null && rewritten != decoded) {
        edits.replaceRange(
            run.start(),
            run.end(),
            Base64Format.encodeLike(rewritten, result, run.start(), run.end()));
      }
    }
    byte[] edited = edits.buildResult();
    return edited == null ? result : edited;
  }

  private byte[] replaceEscaped(byte[] content, boolean form) {
    byte[] decoded = PercentEncoding.decodeText(content, 0, content.length, form);
    byte[] replaced =
        Arrays.equals(decoded, content)
            ? decoded
            : replaceLiterals(decoded, SecretIndex.MIN_LENGTH);
    return replaced == decoded
        ? content
        : PercentEncoding.encodeLike(replaced, content, 0, content.length, form);
  }

  private byte[] replaceLiterals(byte[] content, int minLength) {
    String text = new String(content, ISO_8859_1);
    Edits edits = new Edits(content, 0, content.length);
    int ellipsisIndex = text.indexOf(ELLIPSIS);
    for (int index = 0; index < text.length(); index++) {
      if (ellipsisIndex >= 0 && ellipsisIndex < index) {
        ellipsisIndex = text.indexOf(ELLIPSIS, index);
      }
      List<String> matches = secrets.listMatches(text, index);
      int end = matches.isEmpty() ? ellipsisIndex : index + matches.get(0).length();
      Collection<String> matched =
          matches.isEmpty() && end - index <= MAX_ABBREVIATED_LENGTH
              ? secrets.listCompletions(text, index, end)
              : matches;
      byte[] replacement =
          matched.isEmpty() || end - index < minLength
              ? null
              : replacer.replaceOccurrence(matched, Arrays.copyOfRange(content, index, end));
      if (replacement != null) {
        edits.replaceRange(index, end, replacement);
        index = end - 1;
      }
    }
    byte[] edited = edits.buildResult();
    return edited == null ? content : edited;
  }
}
