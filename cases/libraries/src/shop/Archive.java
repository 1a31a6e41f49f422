package shop;

import java.util.*;
import org.apache.ibatis.annotations.*;
import org.apache.ibatis.session.*;

/** Archives orders with one INSERT ... SELECT through a MyBatis mapper. */
public class Archive {
  public interface Mapper {
    @Insert("INSERT INTO archive (amount) SELECT amount FROM orders")
    int archiveOrders();
  }

  public static Object archiveOrders(Map<String, String> parameters, byte[] body) {
    var source =
        new org.apache.ibatis.datasource.unpooled.UnpooledDataSource(
            "com.mysql.cj.jdbc.Driver", System.getProperty("url"), "root", "");
    Configuration configuration =
        new Configuration(
            new org.apache.ibatis.mapping.Environment(
                "shop", new org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory(), source));
    configuration.setUseGeneratedKeys(Boolean.parseBoolean(parameters.get("keys")));
    configuration.addMapper(Mapper.class);
    try (SqlSession session = new SqlSessionFactoryBuilder().build(configuration).openSession()) {
      int rowCount = session.getMapper(Mapper.class).archiveOrders();
      session.commit();
      return "archived " + rowCount;
    }
  }
}
