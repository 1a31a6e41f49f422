package io.raceproof.protocol.batch;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.FormatException;
import java.nio.ByteBuffer;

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
    if (reader.remaining() == 0) {
      return false;
    }
    startMicros += reader.readSignedVarLong();
    access.setHead(
        sections.keyHashes()[reader.readIndex(sections.keyHashes().length)],
        sections.sites().get(reader.readIndex(sections.sites().size())),
        sections.traceIds()[reader.readIndex(sections.traceIds().length)],
        startMicros);
    access.readTail(reader.readSection());
    return true;
  }

  /** Returns the view that each move updates. */
  public AccessView getAccess() {
    return access;
  }
}
