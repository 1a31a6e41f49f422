package io.raceproof.system.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.privacy.MemberService;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A proxy sends one request, with its context, to two instances of a service. */
class CopiedContextIT extends VerdictFixture {
  private final int redisPort = servicePort + 1;
  private final int siblingPort = servicePort + 2;

  @Test
  void raceBetweenTheCopiesIsConfirmed() throws IOException {
    startStore("redis", redisPort);
    startService(writeConfiguration("cluster", Map.of()));
    startInstrumented("scenarios", listArguments(siblingPort));
    waitForPort(siblingPort);
    HttpClient client = HttpClient.newHttpClient();

    // The first requests of two cold processes need not overlap.
    for (long traceId = 1; traceId <= 3; traceId++) {
      long nowMicros = System.currentTimeMillis() * 1000;
      String context =
          new CausalContext(traceId, Label.of(2, 1), nowMicros, nowMicros, 0, false, 0)
              .formatHeader();
      var responses =
          Stream.of(servicePort, siblingPort)
              .map(
                  port ->
                      HttpRequest.newBuilder(
                              URI.create(
                                  "http://127.0.0.1:"
                                      + port
                                      + "/wallet/7?plan=PREMIUM&source=0&contact=0"))
                          .header(CausalContext.HEADER_NAME, context)
                          .build())
              .map(request -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
              .toList();
      assertThat(responses).map(response -> response.join().statusCode()).containsOnly(200);
    }

    waitForVerdicts(List.of("wallet"), List.of(), "refuted");
  }

  @Override
  protected List<Object> listArguments() {
    return listArguments(servicePort);
  }

  private List<Object> listArguments(int port) {
    return List.of("-cp", CLASS_PATH, MemberService.class.getName(), port, redisPort, "unused");
  }
}
