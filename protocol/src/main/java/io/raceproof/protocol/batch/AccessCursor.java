package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import java.nio.ByteBuffer;

/** Iterates over a batch's accesses without allocating. Not thread-safe. */
public final class AccessCursor {
  private final BatchSections sections;
  private final byte[] array;
  private final ByteReader reader;
  private long startMicros;
  private int keyIndex;
  private int siteIndex;
  private int traceIndex;
  private int tailOffset;
  private int tailLength;

  public AccessCursor(BatchSections sections) {
    this.sections = sections;
    ByteBuffer accesses = sections.accesses();
    int offset = accesses.arrayOffset();
    array = accesses.array();
    reader = new ByteReader(array, offset, accesses.limit());
    startMicros = sections.baseMicros();
  }

  /**
   * Moves to the next access and returns whether there is one, or throws {@link FormatException}.
   */
  public boolean moveToNext() {
    if (reader.remaining() == 0) {
      return false;
    }
    startMicros += reader.readSignedVarLong();
    keyIndex = reader.readIndex(sections.keyHashes().length);
    siteIndex = reader.readIndex(sections.sites().size());
    traceIndex = reader.readIndex(sections.traceIds().length);
    tailLength = reader.readVarInt();
    tailOffset = reader.skipBytes(tailLength);
    return true;
  }

  public long getKeyHash() {
    return sections.keyHashes()[keyIndex];
  }

  public AccessRecord decodeAccess() {
    return AccessRecord.readTail(
        new ByteReader(array, tailOffset, tailLength),
        getKeyHash(),
        sections.sites().get(siteIndex),
        sections.traceIds()[traceIndex],
        startMicros);
  }
}
