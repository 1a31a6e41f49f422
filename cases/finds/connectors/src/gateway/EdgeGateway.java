package shop;

import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.cloud.gateway.route.RouteLocator;
import org.springframework.cloud.gateway.route.builder.RouteLocatorBuilder;
import org.springframework.context.annotation.Bean;
import org.springframework.http.HttpMethod;

/**
 * Spring Cloud Gateway, with and without its Retry filter, which keeps a request's body in direct
 * memory.
 */
@SpringBootApplication
public class EdgeGateway {
  public static void main(String[] arguments) {
    SpringApplication application = new SpringApplication(EdgeGateway.class);
    application.setDefaultProperties(
        Map.of(
            "server.port",
            System.getenv("SHOP_PORT"),
            "server.address",
            "127.0.0.1",
            "spring.cloud.compatibility-verifier.enabled",
            false));
    application.run(arguments);
  }

  @Bean
  RouteLocator createRoutes(RouteLocatorBuilder builder) {
    String backend = "http://127.0.0.1:" + System.getenv("BACKEND_PORT");
    return builder
        .routes()
        .route(
            route ->
                route
                    .path("/retried/**")
                    .filters(
                        filters ->
                            filters.retry(
                                retry ->
                                    retry.setRetries(2).setMethods(HttpMethod.GET, HttpMethod.PUT)))
                    .uri(backend))
        .route(route -> route.path("/**").uri(backend))
        .build();
  }
}
