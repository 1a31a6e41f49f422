package io.raceproof.protocol.finding;

/** What the checker requires of every proof. */
public enum ProofCondition {
  /** The runs start from a state that production had. */
  SEED,
  /** Production could run the suspect schedule. */
  SCHEDULE,
  /** The suspect run differs from every reference, in the named differences. */
  OUTCOME,
  /** The harm's name and the marks are true of the steps. */
  REPORT,
  /** Without the blamed edge, the run ends as a reference does. */
  COUNTERFACTUAL
}
