package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * A clock reading or random value that application code consumed.
 *
 * @param callerHash hash of the consuming class and method, without the line, so that it survives a
 *     rebuild
 */
public record ConsumedValue(Source source, int callerHash, long value) {
  /** The bits that hold neither a UUID's version nor its variant, in either half. */
  public static final long UUID_RANDOM_BITS = 0x3FFF_FFFF_FFFF_0FFFL;

  public static Bytes encodeAll(List<ConsumedValue> values) {
    ByteWriter writer = new ByteWriter(16 * values.size());
    for (ConsumedValue value : values) {
      writer.writeEnum(value.source);
      writer.writeSignedVarLong(value.callerHash);
      writer.writeLong(value.value);
    }
    return writer.toBytes();
  }

  public static List<ConsumedValue> decodeAll(Bytes bytes) {
    ByteReader reader = new ByteReader(bytes);
    List<ConsumedValue> values = new ArrayList<>();
    while (reader.remaining() > 0) {
      values.add(
          new ConsumedValue(
              reader.readEnum(Source.values()),
              (int) reader.readSignedVarLong(),
              reader.readLong()));
    }
    return values;
  }

  /** Stored by ordinal. */
  public enum Source {
    EPOCH_NANOS,
    MONOTONIC_NANOS,
    RANDOM_BITS,
    /** Half of a UUID: the most significant bits, then the least significant. */
    UUID_BITS
  }
}
