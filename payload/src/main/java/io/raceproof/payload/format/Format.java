package io.raceproof.payload.format;

import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import org.jspecify.annotations.Nullable;

/** A document format or a wrapping encoding that is recognizable from its bytes. */
public enum Format {
  JSON,
  FORM,
  MULTIPART,
  XML,
  PROTOBUF,
  JAVA_SERIALIZATION,
  GZIP,
  ZLIB,
  BASE64,
  HEXADECIMAL,
  UTF_16;

  /** The bound on containers inside containers of one document. */
  static final int MAX_DEPTH = 128;

  /** Returns the format that {@code text[start, end)} appears to have, or null for plain data. */
  public static @Nullable Format detectFormat(byte[] text, int start, int end) {
    if (end - start < 2) {
      return null;
    }
    if (Utf16Format.isWrappedDocument(text, start, end)) {
      return UTF_16;
    }
    // A message's first tag and length can look like whitespace and an opening bracket.
    if (ProtobufFormat.isMessage(text, start, end)) {
      return PROTOBUF;
    }
    Format format = detectByPrefix(text, start, end);
    if (format != null) {
      return format;
    } else if (text[start] == '"' && text[end - 1] == '"') {
      return startsWithQuotedName(text, start, end) ? null : JSON;
    } else if (Base64Format.isWrappedDocument(text, start, end)) {
      return BASE64;
    } else if (HexadecimalFormat.isWrappedDocument(text, start, end)) {
      return HEXADECIMAL;
    }
    return FormFormat.isForm(text, start, end) ? FORM : null;
  }

  /** An hstore, {@code "pin"=>"1234"}, starts and ends like a JSON string. */
  private static boolean startsWithQuotedName(byte[] text, int start, int end) {
    int quoteIndex = PackedBytes.findEither(text, start + 1, end, '"', '\\');
    while (quoteIndex < end - 2 && text[quoteIndex] != '"') {
      quoteIndex = PackedBytes.findEither(text, quoteIndex + 2, end, '"', '\\');
    }
    int index = Ascii.skipWhitespace(text, quoteIndex + 1, end);
    return index < end && (text[index] == '=' || text[index] == ':');
  }

  static @Nullable Format detectByPrefix(byte[] text, int start, int end) {
    int first = skipPreamble(text, start, end);
    return switch (first == end ? 0 : text[first] & 0xff) {
      case '{', '[' -> JSON;
      case '<' -> XML;
      case '-' -> MultipartFormat.isMultipart(text, first, end) ? MULTIPART : null;
      case 0x1f -> Ascii.hasPrefix(text, start, end, "\037\213\010") ? GZIP : null;
      case 'x' -> Compression.isZlibText(text, start, end) ? ZLIB : null;
      case 0xac -> Ascii.hasPrefix(text, start, end, "\254\355\0\5") ? JAVA_SERIALIZATION : null;
      default -> null;
    };
  }

  /** Whether {@link #detectByPrefix} may recognize a text that starts with {@code character}. */
  static boolean mayStartPrefix(int character) {
    return Ascii.isWhitespace(character) || "{[<-x\037\254\357".indexOf(character) >= 0;
  }

  /** Whether decoded {@code content} is a document. One bracket also starts random identifiers. */
  static boolean isWholeDocument(byte[] content) {
    Format format = detectByPrefix(content, 0, content.length);
    return format != null
        && (format.isCompressed()
            || format == JAVA_SERIALIZATION
            || ("}]>\n".indexOf(content[content.length - 1]) >= 0
                && !Ascii.isBinary(content, 0, content.length)));
  }

  public boolean isCompressed() {
    return this == GZIP || this == ZLIB;
  }

  /** Skips a UTF-8 byte-order mark and whitespace. */
  static int skipPreamble(byte[] text, int start, int end) {
    boolean marked = Ascii.hasPrefix(text, start, end, "\357\273\277");
    return Ascii.skipWhitespace(text, marked ? start + 3 : start, end);
  }

  /**
   * Passes the document {@code text[start, end)} to {@code visitor}. Returns it with the visitor's
   * replacements, or null if there are none. Malformed input throws no exception.
   */
  public byte @Nullable [] visitDocument(byte[] text, int start, int end, DocumentVisitor visitor) {
    return switch (this) {
      case JSON -> new JsonFormat(text, start, end, visitor).visitDocument();
      case FORM -> FormFormat.visitDocument(text, start, end, visitor);
      case MULTIPART -> MultipartFormat.visitDocument(text, start, end, visitor);
      case XML -> new XmlFormat(text, start, end, visitor).visitDocument();
      case PROTOBUF ->
          new ProtobufFormat(MessageSchema.UNKNOWN, SchemaResolver.NONE, visitor)
              .visitDocument(text, start, end);
      case JAVA_SERIALIZATION -> SerializationFormat.visitDocument(text, start, end, visitor);
      case GZIP -> Compression.GZIP.visitDocument(text, start, end, visitor);
      case ZLIB -> Compression.DEFLATE.visitDocument(text, start, end, visitor);
      case HEXADECIMAL -> HexadecimalFormat.visitDocument(text, start, end, visitor);
      case UTF_16 -> Utf16Format.visitDocument(text, start, end, visitor);
      case BASE64 -> Base64Format.visitDocument(text, start, end, visitor);
    };
  }
}
