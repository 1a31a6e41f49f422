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
        .flatMap(
            read ->
                run.streamAccesses()
                    .filter(
                        write ->
                            write.isWrite()
                                && write.index() > read.index()
                                && !write.hasSameActor(read)
                                && write.overlaps(read))
                    .filter(
                        write ->
                            run.streamAccesses()
                                .noneMatch(
                                    again ->
                                        again.index() > write.index()
                                            && again.getType().isRead()
                                            && again.repeats(read)))
                    .map(write -> new StaleRead(read, write)))
        .filter(
            stale ->
                stale.streamLaterWrites(run).findAny().isPresent()
                    || run.outsideCalls().stream()
                        .anyMatch(
                            call ->
                                call.step().actorIndex() == stale.getReader()
                                    && call.index() > stale.write.index()))
        .toList();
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
}
