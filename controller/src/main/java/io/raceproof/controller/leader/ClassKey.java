package io.raceproof.controller.leader;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;

/** Identifies the witnesses that a collector offers as one. */
record ClassKey(Signature signature, long classId, Anomaly anomaly) {
  static ClassKey of(Witness witness) {
    return new ClassKey(witness.signature(), witness.classId(), witness.anomaly());
  }
}
