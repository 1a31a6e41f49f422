package shop;

import java.util.Map;
import org.springframework.http.MediaType;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.stereotype.Component;
import org.springframework.web.client.RestClient;

@Component
public class Gateway {
  private final RestClient client =
      RestClient.builder()
          .baseUrl(System.getenv("GATEWAY_URL"))
          .requestFactory(
              new BufferingClientHttpRequestFactory(new SimpleClientHttpRequestFactory()))
          .build();

  public String createCharge(String order, long amount) {
    return createCharge(order, amount, null);
  }

  public String createCharge(String order, long amount, String idempotencyKey) {
    var request = client.post().uri("/v1/charges").contentType(MediaType.APPLICATION_JSON);
    if (idempotencyKey != null) request.header("Idempotency-Key", idempotencyKey);
    return (String) request.body(new Charge(order, amount)).retrieve().body(Map.class).get("id");
  }

  public void createPayment(String order, String reference) {
    client
        .post()
        .uri("/v1/payments")
        .contentType(MediaType.APPLICATION_JSON)
        .body(new Payment(order, 2500, reference))
        .retrieve()
        .body(Map.class);
  }

  public void createPaymentWithoutKey(String order) {
    client
        .post()
        .uri("/v1/payments")
        .contentType(MediaType.APPLICATION_JSON)
        .body(new Charge(order, 2500))
        .retrieve()
        .body(Map.class);
  }

  record Payment(String order, long amount, String reference) {}

  record Charge(String order, long amount) {}
}
