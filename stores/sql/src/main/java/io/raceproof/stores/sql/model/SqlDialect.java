package io.raceproof.stores.sql.model;

/** A family of servers that share a wire protocol and a syntax. */
public enum SqlDialect {
  POSTGRESQL,
  /** MySQL and MariaDB. */
  MYSQL
}
