package shop;

import static shop.Application.sleepMillis;

import java.util.*;
import java.util.concurrent.*;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.impl.async.*;
import org.apache.hc.core5.http.ContentType;
import org.springframework.context.annotation.Profile;
import org.springframework.http.MediaType;
import org.springframework.http.client.*;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.*;
import org.springframework.web.client.RestClient;

/** The race of EffectController, with other HTTP clients and forms of handler. */
@RestController
@Profile("clients")
public class ClientController {
  private static final Map<String, String> PAID = Map.of("status", "paid");
  private static final String URL = System.getenv("GATEWAY_URL") + "/v1/charges";
  private final JdbcTemplate jdbc;
  private final Gateway gateway;
  private final CloseableHttpAsyncClient asyncClient = HttpAsyncClients.createDefault();
  private final RestClient jettyClient =
      RestClient.builder().requestFactory(new JettyClientHttpRequestFactory()).build();
  private final ExecutorService executor = Executors.newFixedThreadPool(4);

  ClientController(JdbcTemplate jdbc, Gateway gateway) {
    this.jdbc = jdbc;
    this.gateway = gateway;
    asyncClient.start();
  }

  private boolean markPaid(String table, long id) {
    if (!"open"
        .equals(
            jdbc.queryForObject("select status from " + table + " where id = ?", String.class, id)))
      return false;
    sleepMillis(100);
    jdbc.update("update " + table + " set status = 'paid' where id = ?", id);
    return true;
  }

  @PostMapping("/apache/{id}")
  public Object chargeByAsyncClient(@PathVariable long id) {
    if (markPaid("apache_orders", id))
      asyncClient.execute(
          SimpleRequestBuilder.post(URL)
              .setBody("{\"order\":\"apache-" + id + "\"}", ContentType.APPLICATION_JSON)
              .build(),
          null);
    return PAID;
  }

  @PostMapping("/jetty/{id}")
  public Object chargeByJettyClient(@PathVariable long id) {
    if (markPaid("jetty_orders", id))
      executor.execute(
          () ->
              jettyClient
                  .post()
                  .uri(URL)
                  .contentType(MediaType.APPLICATION_JSON)
                  .body("{\"order\":\"jetty-" + id + "\"}")
                  .retrieve()
                  .toBodilessEntity());
    return PAID;
  }

  @PostMapping("/callable/{id}")
  public Callable<Object> chargeInCallable(@PathVariable long id) {
    return () -> {
      if (markPaid("callable_orders", id)) gateway.createCharge("callable-" + id, 2500);
      return PAID;
    };
  }

  @PostMapping("/parallel/{id}")
  public Object chargeInParallelStream(@PathVariable long id) {
    if (markPaid("parallel_orders", id))
      List.of(100L, 2400L).parallelStream()
          .forEach(amount -> gateway.createCharge("parallel-" + id, amount));
    return PAID;
  }

  @PostMapping("/later/{id}")
  public Object chargeAfterLongDelay(@PathVariable long id) {
    if (markPaid("later_orders", id))
      CompletableFuture.runAsync(
          () -> gateway.createCharge("later-" + id, 2500),
          CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS));
    return PAID;
  }
}
