package com.woodvale.spring;

import com.woodvale.sql.SqlDatabase;
import com.woodvale.sql.StockItem;
import com.woodvale.util.Http;
import jakarta.persistence.EntityManagerFactory;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.hibernate.SessionFactory;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.persistence.autoconfigure.EntityScan;
import org.springframework.context.support.GenericApplicationContext;

/** The application. Its repositories and the flows share one pool and one persistence unit. */
@SpringBootApplication
@EntityScan(basePackageClasses = {ServedRequest.class, StockItem.class})
public class SpringHost {
  protected SpringHost() {}

  /** {@code routerFactory} is called once {@code database} has Spring's session factory. */
  public static void startApplication(
      InetSocketAddress address, SqlDatabase database, Supplier<Http.Router> routerFactory) {
    SpringApplication application = new SpringApplication(SpringHost.class);
    application.setDefaultProperties(
        Map.of(
            "server.address", address.getHostString(),
            "server.port", address.getPort(),
            "spring.jpa.open-in-view", false));
    application.addInitializers(
        (GenericApplicationContext context) -> {
          context.registerBean(DataSource.class, database::getPool);
          context.registerBean(
              Http.Router.class,
              () -> {
                database.setSessionFactory(
                    context.getBean(EntityManagerFactory.class).unwrap(SessionFactory.class));
                return routerFactory.get();
              });
        });
    application.run();
  }
}
