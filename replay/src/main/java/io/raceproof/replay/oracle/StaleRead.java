package io.raceproof.replay.oracle;

import java.util.List;
import java.util.stream.Stream;

/**
 * A read whose value another actor changed while the reader was still acting on it.
 *
 * @param write the other actor's write
 */
record StaleRead(StepAccess read, StepAccess write) {
  /**
   * Lists the stale reads of {@code run}. A read that its actor repeats after the write is a retry,
   * and not stale.
   */
  static List<StaleRead> listAll(MaskedRun run) {
    return run.streamAccesses()
        .filter(read -> read.getType().isRead() && read.getEvent().messages().isEmpty())
        .flatMap(read -> streamInvalidations(run, read))
        .filter(stale -> !stale.isRetried(run) && stale.isActedOn(run))
        .toList();
  }

  /** Pairs {@code read} with each later write to its resource by another actor. */
  static Stream<StaleRead> streamInvalidations(MaskedRun run, StepAccess read) {
    return run.streamAccesses()
        .filter(write -> write.isWrite() && write.index() > read.index())
        .filter(write -> !write.hasSameActor(read) && write.overlaps(read))
        .map(write -> new StaleRead(read, write));
  }

  int getReader() {
    return read.getActor();
  }

  int getWriter() {
    return write.getActor();
  }

  /** Returns the reader's writes after its value became stale. */
  Stream<StepAccess> streamLaterWrites(MaskedRun run) {
    return run.streamWrites(getReader()).filter(later -> later.index() > write.index());
  }

  private boolean isRetried(MaskedRun run) {
    return run.streamAccesses()
        .filter(again -> again.index() > write.index())
        .anyMatch(again -> again.getType().isRead() && again.repeats(read));
  }

  /** Whether the reader wrote or called a third party after its value became stale. */
  private boolean isActedOn(MaskedRun run) {
    return streamLaterWrites(run).findAny().isPresent()
        || run.outsideCalls().stream()
            .anyMatch(
                call -> call.step().actorIndex() == getReader() && call.index() > write.index());
  }
}
