package io.raceproof.replay.worker;

import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.proof.DismissalStore;

/** What answers a host's queries during one request. */
record JobSources(ReaderSource readers, DismissalStore dismissals) {
  static JobSources of(ReaderSource readers) {
    return new JobSources(readers, DismissalStore.NONE);
  }
}
