package io.raceproof.redaction;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.format.Base64Format;
import io.raceproof.payload.format.DocumentVisitor;
import io.raceproof.payload.format.Edits;
import io.raceproof.payload.format.Envelopes;
import io.raceproof.payload.format.Format;
import io.raceproof.payload.format.NestingBudget;
import io.raceproof.payload.format.PercentEncoding;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the texts that a value holds in an encoding, and which therefore do not occur in its
 * bytes. Unlike {@link DocumentRedaction}, it ignores names and shapes, so that it can follow that
 * redaction without replacing a token again. An instance is used once.
 */
final class NestedTexts implements DocumentVisitor {
  private static final int MIN_LENGTH = 6;

  private final byte[] value;
  private final UnaryOperator<byte[]> rewriter;
  private final NestingBudget budget = new NestingBudget();

  private NestedTexts(byte[] value, UnaryOperator<byte[]> rewriter) {
    this.value = value;
    this.rewriter = rewriter;
  }

  /** Like {@code rewriter}, it returns its input itself if nothing changes. */
  static byte[] rewriteTexts(byte[] value, UnaryOperator<byte[]> rewriter) {
    byte[] rewritten = new NestedTexts(value, rewriter).rewriteRange(value, 0, value.length);
    return rewritten == null ? value : rewritten;
  }

  private byte @Nullable [] rewriteRange(byte[] text, int start, int end) {
    if (end - start < MIN_LENGTH) {
      return null;
    }
    Format format = Format.detectFormat(text, start, end);
    if (!budget.enterDocument(
        format == null ? Format.FORM : format, format == null ? 0 : end - start)) {
      return null;
    }
    byte[] rewritten =
        format == null
            ? rewriteUnformatted(text, start, end)
            : format.visitDocument(text, start, end, this);
    budget.exitDocument();
    return rewritten;
  }

  private byte @Nullable [] rewriteUnformatted(byte[] text, int start, int end) {
    byte[] rewritten = Envelopes.rewriteEncodedMessage(text, start, end, this::rewriteRange);
    if (rewritten == null) {
      rewritten =
          Envelopes.rewriteFramed(
              text,
              start,
              end,
              (frames, labelStart, labelEnd, from, to) -> rewriteRange(frames, from, to));
    }
    return rewritten == null ? rewriteText(text, start, end) : rewritten;
  }

  private byte @Nullable [] rewriteText(byte[] text, int start, int end) {
    byte[] unwrapped = rewriteEncodedWords(text, start, end);
    if (text == value) {
      return unwrapped;
    }
    byte[] decoded = unwrapped == null ? Arrays.copyOfRange(text, start, end) : unwrapped;
    byte[] rewritten = rewriter.apply(decoded);
    return rewritten == decoded ? unwrapped : rewritten;
  }

  private byte @Nullable [] rewriteEncodedWords(byte[] text, int start, int end) {
    Edits edits = new Edits(text, start, end);
    for (int index = start; index < end; ) {
      int wordEnd = Ascii.skipAlphanumeric(text, index, end, "+/-_.~*%");
      if (PercentEncoding.hasEscape(text, index, wordEnd)) {
        boolean query = index > start && text[index - 1] == '=';
        byte[] decoded = PercentEncoding.decodeText(text, index, wordEnd, query);
        byte[] rewritten = rewriteRange(decoded, 0, decoded.length);
        if (rewritten != null) {
          edits.replaceRange(
              index, wordEnd, PercentEncoding.encodeLike(rewritten, text, index, wordEnd, query));
        }
        index = wordEnd + 1;
      } else {
        index = Math.max(wordEnd + 1, rewriteBase64(text, index, wordEnd, end, edits));
      }
    }
    return edits.buildResult();
  }

  /** Rewrites the Base64 in the word {@code text[start, wordEnd)}. Returns the end of its scan. */
  private int rewriteBase64(byte[] text, int start, int wordEnd, int end, Edits edits) {
    int index = start;
    while (wordEnd - index >= TextRedaction.MIN_BASE64_LENGTH) {
      if (!Base64Format.startsReadableContent(text, index)) {
        index = Ascii.skipAlphanumeric(text, index, wordEnd, "") + 1;
        continue;
      }
      int base64End = TextRedaction.findBase64End(text, index, end, text[start] == '/');
      byte[] decoded = Base64Format.decodeText(text, index, base64End);
      byte[] rewritten = decoded == null ? null : rewriteRange(decoded, 0, decoded.length);
      if (rewritten != null) {
        edits.replaceRange(
            index, base64End, Base64Format.encodeLike(rewritten, text, index, base64End));
      }
      index = Math.max(index + 1, base64End);
    }
    return index;
  }

  @Override
  public void beginFields() {}

  @Override
  public void beginElements() {}

  @Override
  public void endContainer() {}

  /** A short name that equals a secret does so by chance. */
  @Override
  public byte @Nullable [] visitName(byte[] text, int start, int end) {
    return end - start < Sensitivity.MIN_TOKEN_LENGTH ? null : rewriteText(text, start, end);
  }

  @Override
  public byte @Nullable [] visitValue(ValueType type, byte[] text, int start, int end) {
    return switch (type) {
      case STRING -> rewriteRange(text, start, end);
      case NUMBER, UNPARSED -> rewriteText(text, start, end);
      case CONSTANT -> null;
    };
  }
}
