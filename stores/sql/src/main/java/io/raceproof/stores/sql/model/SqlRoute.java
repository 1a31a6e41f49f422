package io.raceproof.stores.sql.model;

/**
 * How a connection reached its database.
 *
 * @param address the {@code IP:PORT} in its URL; empty if the store identity holds it
 * @param alias the database in its URL, if a pooler maps that to another; else empty
 * @param instance identifies a primary's process; else empty
 */
public record SqlRoute(String address, String alias, Role role, String instance) {
  public static final SqlRoute DIRECT = new SqlRoute("", "", Role.UNKNOWN, "");

  /** Stored by name. */
  public enum Role {
    /** The server reported no identity. */
    UNKNOWN,
    PRIMARY,
    REPLICA,
    /** A read-only server that did not report its primary. */
    UNATTRIBUTED_REPLICA
  }
}
