package io.raceproof.replay.worker;

import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.host.HostMessage;
import io.raceproof.replay.proof.DismissalStore;
import java.util.function.Consumer;

/**
 * What answers a host's queries during one request.
 *
 * @param earlyProofListener receives a proof while the host minimizes it
 * @param yieldAction returns when the host may begin a long search that rarely gives a report
 */
record JobSources(
    ReaderSource readers,
    DismissalStore dismissals,
    Consumer<HostMessage.EarlyProof> earlyProofListener,
    Runnable yieldAction) {
  static JobSources of(ReaderSource readers) {
    return new JobSources(readers, DismissalStore.NONE, proof -> {}, () -> {});
  }
}
