package io.raceproof.protocol.finding;

/** Whether production ran the harmful interleaving or only came close to it. */
public enum Evidence {
  OBSERVED,
  PREDICTED
}
