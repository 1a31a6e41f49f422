package io.raceproof.collector.lookup;

import io.raceproof.protocol.batch.AccessCursor;
import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.batch.BatchSections;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;

/**
 * Selects the batches that have events of a trace which writes certain keys, without decoding any.
 * A slow request's events follow its access records in a later batch, so each emitter's batches
 * must be tested in their order. Not thread-safe.
 */
final class KeyTraceFilter implements Predicate<Batch> {
  private final LongPredicate keyFilter;
  private final LongHashSet traceIds = new LongHashSet();

  KeyTraceFilter(LongPredicate keyFilter) {
    this.keyFilter = keyFilter;
  }

  @Override
  public boolean test(Batch batch) {
    BatchSections sections = batch.sections();
    for (AccessCursor cursor = new AccessCursor(sections); cursor.moveToNext(keyFilter); ) {
      if (cursor.getAccess().getType().isWrite()) {
        traceIds.add(cursor.getAccess().getTraceId());
      }
    }
    return Arrays.stream(sections.traceIds()).anyMatch(traceIds::contains);
  }
}
