package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.witness.Signature;

/**
 * What the accesses from one code site have in common.
 *
 * @param siteId the site id as a {@link Signature} uses it
 * @param derivedValues whether value summaries describe a query's result instead of the resource,
 *     so that two of them may differ with no write between
 */
public record AccessSite(
    long siteId, long patternId, int lockDigest, boolean detached, boolean derivedValues) {
  public static AccessSite of(Event event, Access access) {
    return new AccessSite(
        Hashing.combineHashes(event.site().id(), event.task().rootEndpointId()),
        KeyPattern.hashPattern(access.resource().key()),
        event.task().lockDigest(),
        event.task().detached(),
        event.operation().protocol() == Protocol.SQL);
  }

  static AccessSite readFrom(ByteReader reader) {
    return new AccessSite(
        reader.readLong(),
        reader.readLong(),
        (int) reader.readSignedVarLong(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(siteId);
    writer.writeLong(patternId);
    writer.writeSignedVarLong(lockDigest);
    writer.writeBoolean(detached);
    writer.writeBoolean(derivedValues);
  }
}
