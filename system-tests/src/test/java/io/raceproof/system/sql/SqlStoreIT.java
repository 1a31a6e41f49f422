package io.raceproof.system.sql;

import org.junit.jupiter.api.Nested;

/**
 * Runs the contracts on each JDBC driver. Without a MySQL server, MySQL's driver talks to MariaDB.
 */
class SqlStoreIT {
  @Nested
  class Postgresql extends SeedingContract {
    Postgresql() {
      super("postgresql");
    }
  }

  @Nested
  class Mariadb extends SeedingContract {
    Mariadb() {
      super("mariadb");
    }
  }

  @Nested
  class Mysql extends SeedingContract {
    Mysql() {
      super("mysql");
    }
  }
}
