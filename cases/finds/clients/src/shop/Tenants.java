package shop;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One pool for each schema of {@code shop.schemas}, all with one URL and user. */
public final class Tenants {
  private static final List<HikariDataSource> POOLS = new ArrayList<>();

  static {
    for (String schema : System.getProperty("shop.schemas").split(",", -1)) {
      HikariConfig config = new HikariConfig();
      config.setJdbcUrl(System.getProperty("shop.jdbc"));
      config.addDataSourceProperty("currentSchema", schema);
      config.setMaximumPoolSize(1);
      POOLS.add(new HikariDataSource(config));
    }
  }

  public static String countPools(HttpServletRequest request, HttpServletResponse response) {
    return Integer.toString(POOLS.size());
  }

  /** Deposits in the schema at the middle index. */
  public static String deposit(HttpServletRequest request, HttpServletResponse response)
      throws SQLException, InterruptedException {
    return Wallets.depositInPool(POOLS.get(POOLS.size() / 2), request);
  }
}
