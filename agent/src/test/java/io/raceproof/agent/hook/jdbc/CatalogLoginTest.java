package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Driver;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogLoginTest {
  @Test
  void triesEachHostWithoutTheDriversFailoverAndWithTimeouts() throws SQLException {
    List<String> urls = new ArrayList<>();
    Driver driver =
        (Driver)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Driver.class},
                (proxy, method, arguments) -> {
                  urls.add((String) arguments[0]);
                  if (urls.size() == 1) {
                    throw new SQLException("refused", "08001");
                  }
                  return null;
                });

    new CatalogLogin(
            driver, "jdbc:mariadb:sequential://a:1,(host=b,port=2)/shop?autoReconnect=true", null)
        .openConnection();

    assertThat(urls)
        .map(url -> url.split("&", 2)[0])
        .containsExactly(
            "jdbc:mariadb://a:1/shop?autoReconnect=false",
            "jdbc:mariadb://(host=b,port=2)/shop?autoReconnect=false");
    assertThat(urls).allMatch(url -> url.contains("socketTimeout=6000"));
  }
}
