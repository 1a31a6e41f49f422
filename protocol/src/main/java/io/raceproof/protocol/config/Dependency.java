package io.raceproof.protocol.config;

/**
 * What the operator declared about calls that leave the sandbox.
 *
 * @param address matches {@code host:port/path}
 * @param repeatable whether the third party accepts a repeat under a new idempotency key
 */
public record Dependency(
    Glob method, Glob address, Kind kind, IdempotencyKey idempotencyKey, boolean repeatable) {
  public enum Kind {
    EFFECT,
    QUERY,
    OPAQUE
  }

  /** Where a call carries its idempotency key. */
  public record IdempotencyKey(Location location, String name) {
    public static final IdempotencyKey DEFAULT =
        new IdempotencyKey(Location.HEADER, "Idempotency-Key");

    public enum Location {
      HEADER,
      /** A field of a JSON or form body, or a query parameter. */
      FIELD
    }
  }
}
