package io.raceproof.collector.log;

import io.raceproof.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.List;

/** The index of one segment file. Confined to the collector's thread. */
final class Segment {
  final long id;
  final List<LogEntry> entries = new ArrayList<>();
  final IdIndex ids = new IdIndex();
  int length;
  long lastReceivedMicros;
  long lastCreatedMicros;

  Segment(long id) {
    this.id = id;
  }

  LogEntry addEntry(int offset, LogRecord record, Batch batch) {
    LogEntry entry = new LogEntry(id, offset, record, batch);
    ids.addIds(batch.sections().traceIds(), entries.size());
    ids.addIds(batch.sections().messageIds(), entries.size());
    entries.add(entry);
    lastReceivedMicros = Math.max(lastReceivedMicros, entry.getReceivedMicros());
    lastCreatedMicros = Math.max(lastCreatedMicros, entry.getCreatedMicros());
    return entry;
  }
}
