package io.raceproof.protocol.cluster;

/** A job that a node performs. */
public enum Role {
  COLLECTOR,
  CONTROLLER,
  SANDBOX
}
