package io.raceproof.replay.plan;

/**
 * How much of its traces a plan runs, and which orders its stubs impose. Every scope but {@link
 * #WHOLE} is a <em>slice</em>: it stubs the services that only share {@link InertKeys inert keys}.
 * docs/slicing.md has the argument for each.
 */
public enum Scope {
  /** The paths to every shared key, declared effect and publish. */
  WHOLE,

  /**
   * The paths to coupled keys and declared effects. Every stub keeps production's order, so a harm
   * is feasible, but its absence clears nothing.
   */
  RECORDED_ORDER,

  /**
   * The same paths. Only the stubs of {@link #WHOLE} keep production's order, so the absence of
   * harm clears the race, but a harm proves nothing.
   */
  ANY_ORDER,

  /** {@link #RECORDED_ORDER}, and the services whose stubs order two conflicting accesses there. */
  FEASIBLE_ORDER,

  /** One subtree of each trace, entered below its callers and in any order. It can only clear. */
  SUBTREES,

  /**
   * {@link #SUBTREES} for an inert contested key. Each command on another key gets its recorded
   * result, so the runs show only what the order on this key changes.
   */
  SINGLE_KEY;

  boolean entersSubtrees() {
    return this == SUBTREES || this == SINGLE_KEY;
  }

  public boolean keepsOutsideOrder() {
    return this != ANY_ORDER && !entersSubtrees();
  }

  /** Whether it is the first scope in which an anomaly of production is proven. */
  public boolean expectsProof() {
    return this == WHOLE || this == RECORDED_ORDER;
  }

  /** Whether the search must be exhaustive, and need not repeat production's cache misses. */
  boolean ignoresCacheMisses() {
    return !expectsProof();
  }
}
