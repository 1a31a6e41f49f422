package io.raceproof.stores.api;

/**
 * Aborts a replay on finding that the catalog reaches a recorded store at a new address. Both
 * addresses now lead to one private server, and the job must start again.
 */
public final class StoreRelocation extends RuntimeException {
  private static final long serialVersionUID = 1L;

  StoreRelocation(ServerKey recorded, ServerKey live) {
    super("the store recorded at " + recorded + " is at " + live + " in the catalog");
  }
}
