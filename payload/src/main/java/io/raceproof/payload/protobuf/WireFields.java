package io.raceproof.payload.protobuf;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a message, or the elements of a packed field. They are decoded on access, since a
 * {@link WireField} is up to 32 times as large as its encoding. Immutable.
 */
public final class WireFields extends AbstractCollection<WireField> {
  /** Chooses the fields that {@link #replaceFields} replaces. */
  @FunctionalInterface
  public interface Replacer {
    /** Returns null to keep {@code field}. */
    @Nullable WireField replaceField(int index, WireField field);
  }

  @FunctionalInterface
  interface Decoder {
    @Nullable WireField readField(ByteReader reader);
  }

  private final Bytes content;
  private final Decoder decoder;
  private final BiConsumer<WireField, ByteWriter> encoder;
  private final int fieldCount;

  private WireFields(
      Bytes content, Decoder decoder, BiConsumer<WireField, ByteWriter> encoder, int fieldCount) {
    this.content = content;
    this.decoder = decoder;
    this.encoder = encoder;
    this.fieldCount = fieldCount;
  }

  /** Returns null if {@code decoder} returns null or throws {@link FormatException}. */
  static @Nullable WireFields parseContent(
      Bytes content, Decoder decoder, BiConsumer<WireField, ByteWriter> encoder) {
    int fieldCount = 0;
    try {
      for (ByteReader reader = new ByteReader(content); reader.remaining() > 0; fieldCount++) {
        if (decoder.readField(reader) == null) {
          return null;
        }
      }
    } catch (FormatException malformed) {
      return null;
    }
    return new WireFields(content, decoder, encoder, fieldCount);
  }

  @Override
  public int size() {
    return fieldCount;
  }

  @Override
  public Iterator<WireField> iterator() {
    ByteReader reader = new ByteReader(content);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return reader.remaining() > 0;
      }

      @Override
      public WireField next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return readField(reader);
      }
    };
  }

  /** Decodes all fields up to {@code index}. */
  public WireField getField(int index) {
    Iterator<WireField> fields = iterator();
    for (int skippedCount = 0; skippedCount < index; skippedCount++) {
      fields.next();
    }
    return fields.next();
  }

  /** Returns the content with {@code replacer}'s replacements, or null if there are none. */
  public byte @Nullable [] replaceFields(Replacer replacer) {
    ByteReader reader = new ByteReader(content);
    ByteWriter writer = null;
    for (int index = 0; index < fieldCount; index++) {
      int offset = reader.position();
      WireField field = readField(reader);
      WireField replacement = replacer.replaceField(index, field);
      if (writer == null && replacement != null) {
        writer = new ByteWriter(content.length() + 64);
        writer.writeRaw(content.unwrap(), 0, offset);
      }
      if (writer != null) {
        encoder.accept(replacement == null ? field : replacement, writer);
      }
    }
    return writer == null ? null : writer.toBytes().unwrap();
  }

  private WireField readField(ByteReader reader) {
    return Objects.requireNonNull(decoder.readField(reader));
  }
}
