package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;

/** Iterates over a batch's accesses. Not thread-safe. */
public final class AccessCursor {
  private final BatchSections sections;
  private final AccessView access = new AccessView();
  private final ByteReader reader;
  private long startMicros;

  public AccessCursor(BatchSections sections) {
    this.sections = sections;
    ByteBuffer accesses = sections.accesses();
    reader = new ByteReader(accesses.array(), accesses.arrayOffset(), accesses.limit());
    startMicros = sections.baseMicros();
  }

  /**
   * Moves to the next access and returns whether there is one, or throws {@link FormatException}.
   */
  public boolean moveToNext() {
    return moveToNext(keyHash -> true);
  }

  /** Skips the accesses whose key hash {@code keyFilter} rejects, without decoding their tails. */
  public boolean moveToNext(LongPredicate keyFilter) {
    while (reader.remaining() > 0) {
      startMicros += reader.readSignedVarLong();
      long keyHash = sections.keyHashes()[reader.readIndex(sections.keyHashes().length)];
      int siteIndex = reader.readIndex(sections.sites().size());
      int traceIndex = reader.readIndex(sections.traceIds().length);
      if (keyFilter.test(keyHash)) {
        access.setHead(
            keyHash, sections.sites().get(siteIndex), sections.traceIds()[traceIndex], startMicros);
        access.readTail(reader.readSection());
        return true;
      }
      reader.skipBytes(reader.readVarInt());
    }
    return false;
  }

  /** Returns the view that each move updates. */
  public AccessView getAccess() {
    return access;
  }
}
