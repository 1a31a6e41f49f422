package io.raceproof.protocol.gate;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.run.Perturbation;
import java.util.List;

/**
 * The clock and random values of one replayed task.
 *
 * @param epochNanos the wall clock when the task starts, for readings beyond {@code recorded}
 * @param monotonicNanos the monotonic clock at the same instant
 * @param perturbation which values are altered
 */
public record TaskValues(
    long epochNanos,
    long monotonicNanos,
    List<ConsumedValue> recorded,
    Perturbation perturbation,
    RandomDraw randomDraw) {
  public static TaskValues decode(Bytes bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new TaskValues(
        reader.readLong(),
        reader.readLong(),
        ConsumedValue.decodeAll(reader.readBytes()),
        reader.readEnum(Perturbation.values()),
        reader.readEnum(RandomDraw.values()));
  }

  public Bytes encode() {
    ByteWriter writer = new ByteWriter(64);
    writer.writeLong(epochNanos);
    writer.writeLong(monotonicNanos);
    writer.writeBytes(ConsumedValue.encodeAll(recorded));
    writer.writeEnum(perturbation);
    writer.writeEnum(randomDraw);
    return writer.toBytes();
  }
}
