package io.raceproof.protocol.codec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the first occurrence of a value in full, and later ones as its index. Not thread-safe.
 */
public final class Dictionary<T> {
  private final BiConsumer<ByteWriter, T> encoder;
  private final Function<ByteReader, T> decoder;
  private final Map<T, Integer> writtenIndexes = new HashMap<>();
  private final List<T> readValues = new ArrayList<>();

  private @Nullable T latestValue;
  private int latestIndex;

  public Dictionary(BiConsumer<ByteWriter, T> encoder, Function<ByteReader, T> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  public void writeValue(ByteWriter writer, T value) {
    if (Objects.equals(latestValue, value)) {
      writer.writeVarLong(latestIndex);
      return;
    }
    int nextIndex = writtenIndexes.size();
    Integer index = writtenIndexes.putIfAbsent(value, nextIndex);
    latestValue = value;
    latestIndex = index == null ? nextIndex : index;
    writer.writeVarLong(latestIndex);
    if (index == null) {
      encoder.accept(writer, value);
    }
  }

  public T readValue(ByteReader reader) {
    int index = reader.readVarInt();
    if (index > readValues.size()) {
      throw new FormatException(
          "dictionary index " + index + " exceeds its size " + readValues.size());
    }
    if (index == readValues.size()) {
      readValues.add(decoder.apply(reader));
    }
    return readValues.get(index);
  }
}
