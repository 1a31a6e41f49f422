package io.raceproof.system.sql;

import org.junit.jupiter.api.Nested;

/**
 * Runs the contracts on each JDBC driver. Without a MySQL server, MySQL's driver talks to MariaDB.
 */
class SqlStoreIT {
  @Nested
  class Postgresql extends AliasContract {
    Postgresql() {
      super("postgresql");
    }
  }

  @Nested
  class Mariadb extends AliasContract {
    Mariadb() {
      super("mariadb");
    }
  }

  @Nested
  class Mysql extends AliasContract {
    Mysql() {
      super("mysql");
    }
  }
}
