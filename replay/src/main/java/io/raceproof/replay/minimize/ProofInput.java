package io.raceproof.replay.minimize;

import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.ReaderExamples;
import java.util.List;
import java.util.stream.Stream;

/** All recorded data that a proof used. */
public record ProofInput(Candidate candidate, List<ReaderExamples> readers) {
  List<Trace> listTraces() {
    return Stream.concat(
            candidate.traces().stream(),
            readers.stream().flatMap(answer -> answer.traces().stream()))
        .toList();
  }
}
