package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.cluster.NodeProcess;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.Recorder;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Searches disks for the bytes of acknowledged batches. Thread-safe. */
final class CopyCounter {
  /** Shorter than any collector's retention. */
  private static final long MAX_AGE_MICROS = 60 * Micros.SECOND;

  private final Recorder recorder;

  /** Batches acknowledged before this time may have lost a copy to a destroyed disk. */
  private volatile long diskLossMicros;

  CopyCounter(Recorder recorder) {
    this.recorder = recorder;
  }

  void markDiskLoss() {
    diskLossMicros = Micros.readClock() + Micros.SECOND;
  }

  /** Records on how many of {@code nodes} each batch of {@code acknowledgements} is stored. */
  void countCopies(List<Recorder.Acknowledgement> acknowledgements, List<NodeProcess> nodes)
      throws IOException {
    countCopiesSince(diskLossMicros, acknowledgements, nodes);
  }

  /** As {@link #countCopies}, but also for batches that lost a copy. All nodes must be ready. */
  void countRestoredCopies(List<Recorder.Acknowledgement> acknowledgements, List<NodeProcess> nodes)
      throws IOException {
    countCopiesSince(0, acknowledgements, nodes);
  }

  private void countCopiesSince(
      long startMicros, List<Recorder.Acknowledgement> acknowledgements, List<NodeProcess> nodes)
      throws IOException {
    long sinceMicros = Math.max(startMicros, Micros.readClock() - MAX_AGE_MICROS);
    List<Bytes> contents =
        acknowledgements.stream().map(Recorder.Acknowledgement::content).toList();
    List<Set<Bytes>> disks = new ArrayList<>();
    for (NodeProcess node : nodes) {
      disks.add(node.getDisk().findStored(contents));
    }
    for (Recorder.Acknowledgement acknowledgement : acknowledgements) {
      if (acknowledgement.batch().acknowledgedMicros() > sinceMicros) {
        long diskCount =
            disks.stream().filter(stored -> stored.contains(acknowledgement.content())).count();
        recorder.addCopyCount(
            new History.CopyCount(acknowledgement.batch().header().id(), (int) diskCount));
      }
    }
  }
}
