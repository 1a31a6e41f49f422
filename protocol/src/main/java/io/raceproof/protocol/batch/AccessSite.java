package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.witness.Signature;

/**
 * What the accesses from one place in the code have in common.
 *
 * @param siteId the site id as a {@link Signature} uses it
 */
public record AccessSite(long siteId, long patternId, int lockDigest, boolean detached) {
  public static AccessSite of(Event event, Access access) {
    return new AccessSite(
        Hashing.combineHashes(event.site().id(), event.task().rootEndpointId()),
        KeyPattern.hashPattern(access.resource().key()),
        event.task().lockDigest(),
        event.task().detached());
  }

  static AccessSite readFrom(ByteReader reader) {
    return new AccessSite(
        reader.readLong(),
        reader.readLong(),
        (int) reader.readSignedVarLong(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(siteId);
    writer.writeLong(patternId);
    writer.writeSignedVarLong(lockDigest);
    writer.writeBoolean(detached);
  }
}
