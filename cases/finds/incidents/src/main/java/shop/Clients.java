package shop;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.function.Function;
import org.springframework.context.annotation.Profile;
import org.springframework.core.env.Environment;
import org.springframework.http.MediaType;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.stereotype.Component;
import org.springframework.web.client.RestClient;

/** Blocking HTTP clients of the other services and of the payment gateway. */
@Component
@Profile("!storefront")
class Clients {
  record ChargeRequest(String reference, int amount) {}

  record GatewayObject(String id, String status) {}

  record TaxRate(int percent) {}

  record JsonClient(RestClient client) {
    <T> T getJson(Class<T> responseType, String path, Object... variables) {
      return client.get().uri(path, variables).retrieve().body(responseType);
    }

    <T> T postJson(Class<T> responseType, Object body, String path, Object... variables) {
      return client
          .post()
          .uri(path, variables)
          .contentType(MediaType.APPLICATION_JSON)
          .body(body)
          .retrieve()
          .body(responseType);
    }
  }

  final JsonClient orders, inventory, payments, gateway;

  Clients(RestClient.Builder builder, Environment environment) {
    var factory =
        new JdkClientHttpRequestFactory(
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());
    factory.setReadTimeout(Duration.ofSeconds(30));
    builder.requestFactory(factory);
    Function<String, JsonClient> createClient =
        name ->
            new JsonClient(
                builder.clone().baseUrl(environment.getRequiredProperty(name + "_URL")).build());
    orders = createClient.apply("ORDERS");
    inventory = createClient.apply("INVENTORY");
    payments = createClient.apply("PAYMENTS");
    gateway = createClient.apply("GATEWAY");
  }

  int computeTax(int amount) {
    return amount * gateway.getJson(TaxRate.class, "/v1/tax-rates/standard").percent() / 100;
  }
}
