package io.raceproof.collector.simulation;

/** A safeguard that a simulation removes, to show that its checker notices. */
enum Mutation {
  NONE,
  /** Disks ignore fsync. */
  NO_FSYNC,
  /** The network confirms copy requests instead of delivering them. */
  NO_SECOND_COPY,
  /** The network strips the defects from coverage replies. */
  NO_COMPLETENESS_GATE
}
