package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Dictionary;

/**
 * Encodes or decodes the access section of one batch, in which repeated ids are indexes. Not
 * thread-safe.
 */
final class AccessCodec {
  private final Dictionary<Long> ids =
      new Dictionary<>(ByteWriter::writeLong, ByteReader::readLong);
  private final Dictionary<AccessSite> sites =
      new Dictionary<>((writer, site) -> site.writeTo(writer), AccessSite::readFrom);
  private long previousStartMicros;

  void writeNext(ByteWriter writer, AccessRecord access) {
    writer.writeSignedVarLong(access.position().startMicros() - previousStartMicros);
    previousStartMicros = access.position().startMicros();
    ids.writeValue(writer, access.keyHash());
    sites.writeValue(writer, access.site());
    ids.writeValue(writer, access.position().traceId());
    access.writeTail(writer);
  }

  AccessRecord readNext(ByteReader reader) {
    previousStartMicros += reader.readSignedVarLong();
    return AccessRecord.readTail(
        reader,
        ids.readValue(reader),
        sites.readValue(reader),
        ids.readValue(reader),
        previousStartMicros);
  }
}
