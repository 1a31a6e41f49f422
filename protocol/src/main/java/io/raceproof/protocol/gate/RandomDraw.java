package io.raceproof.protocol.gate;

/** The first random number that each caller of a task gets if the recording has none for it. */
public enum RandomDraw {
  DERIVED,
  MINIMUM,
  /** All bits are set, which a draw with a bound maps to its largest result. */
  MAXIMUM
}
