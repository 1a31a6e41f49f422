package shop;

import com.fasterxml.jackson.databind.ObjectMapper;
import org.springframework.amqp.support.converter.Jackson2JsonMessageConverter;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.web.embedded.netty.NettyReactiveWebServerFactory;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Profile;
import org.springframework.core.env.Environment;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.orm.jpa.persistenceunit.ManagedClassNameFilter;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.util.ClassUtils;

/** One jar for five services. Spring profiles select the service and its flows (f44, f45, ...). */
@SpringBootApplication
@EnableScheduling
public class Shop {
  static final String SQL_SERVICES = "orders | payments | inventory";

  public static void main(String[] args) {
    SpringApplication.run(Shop.class, args);
  }

  @Bean
  Jackson2JsonMessageConverter createMessageConverter(ObjectMapper mapper) {
    return new Jackson2JsonMessageConverter(mapper);
  }

  /** Without this bean, Spring Boot runs WebFlux on Tomcat, which is also on the class path. */
  @Bean
  @Profile("storefront")
  NettyReactiveWebServerFactory createNettyFactory() {
    return new NettyReactiveWebServerFactory();
  }

  @Configuration
  @Profile(SQL_SERVICES)
  @EnableJpaRepositories(considerNestedRepositories = true)
  static class JpaConfiguration {
    /**
     * Excludes the entities whose profile is inactive, so that each service creates only its own
     * tables.
     */
    @Bean
    static ManagedClassNameFilter createEntityFilter(Environment environment) {
      return className -> {
        Profile profile =
            ClassUtils.resolveClassName(className, Shop.class.getClassLoader())
                .getAnnotation(Profile.class);
        return profile == null || environment.matchesProfiles(profile.value());
      };
    }
  }
}
