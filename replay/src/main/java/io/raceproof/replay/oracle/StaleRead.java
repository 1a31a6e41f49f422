package io.raceproof.replay.oracle;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A read whose value another actor changed while the reader was still acting on it.
 *
 * @param write the other actor's write
 */
record StaleRead(StepAccess read, StepAccess write) {
  /**
   * Lists the stale reads of {@code run}. A read that its actor repeats after the write is a retry,
   * and not stale. Of the writes that one loop makes, only the first and the last are paired with a
   * read.
   */
  static List<StaleRead> listAll(MaskedRun run) {
    return run.streamAccesses()
        .filter(read -> read.getType().isRead() && read.getEvent().messages().isEmpty())
        .flatMap(read -> streamUnnoticed(run, read))
        .toList();
  }

  private static Stream<StaleRead> streamUnnoticed(MaskedRun run, StepAccess read) {
    int lastReadIndex =
        run.streamAccesses()
            .filter(again -> again.getType().isRead() && again.repeats(read))
            .mapToInt(StepAccess::index)
            .max()
            .orElseThrow();
    int lastActionIndex =
        IntStream.concat(
                run.streamWrites(read.getActor()).mapToInt(StepAccess::index),
                run.outsideCalls().stream()
                    .filter(call -> call.step().actorIndex() == read.getActor())
                    .mapToInt(OutsideCall::index))
            .max()
            .orElse(-1);
    return StepAccess.selectLoopEnds(
            streamInvalidations(run, read)
                .map(StaleRead::write)
                .filter(write -> write.index() >= lastReadIndex && write.index() < lastActionIndex))
        .map(write -> new StaleRead(read, write));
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
    return StepAccess.selectLoopEnds(
        run.streamWrites(getReader()).filter(later -> later.index() > write.index()));
  }
}
