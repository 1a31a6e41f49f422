package shop;

import jakarta.persistence.*;
import java.nio.file.*;
import java.util.*;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

public final class HibernateWorkloads {
  @Entity(name = "Customer")
  @Table(name = "users")
  public static class Customer {
    @Id int id;
    String name;
    String password;

    @Column(name = "last_name")
    String lastName;
  }

  private static SessionFactory factory;

  /** input.txt holds the URL, the HQL query and its positional parameters. */
  public static String executeQuery(Map<String, String> parameters) throws Exception {
    List<String> lines = Files.readAllLines(Path.of("input.txt"));
    if (factory == null) {
      factory =
          new Configuration()
              .addAnnotatedClass(Customer.class)
              .setProperty("hibernate.connection.url", lines.get(0))
              .setProperty("hibernate.show_sql", "true")
              .buildSessionFactory();
    }
    factory.inTransaction(
        session -> {
          var query = session.createSelectionQuery(lines.get(1), Object.class);
          for (int index = 2; index < lines.size(); index++) {
            query.setParameter(index - 1, lines.get(index));
          }
          query.getResultList();
        });
    return "done";
  }
}
