package io.raceproof.controller.state;

import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Witness;

/** Witnesses of one signature that are expected to replay alike. */
public record WitnessClass(long classId, Anomaly anomaly) {
  static WitnessClass of(Witness witness) {
    return new WitnessClass(witness.classId(), witness.anomaly());
  }

  public boolean isAnomalous() {
    return anomaly != Anomaly.NONE;
  }
}
