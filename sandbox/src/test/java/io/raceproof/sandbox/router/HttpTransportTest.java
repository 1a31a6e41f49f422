package io.raceproof.sandbox.router;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HttpTransportTest {
  private static final String TWO_REQUESTS =
      "POST /a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n1\r\nc\r\n0\r\n\r\nGET /b HTTP/1.1\r\n\r\n";

  @Test
  void readsChunkedBodiesAndReplacesRecordedFraming() throws IOException {
    assertThat(echoRequests(200))
        .isEqualTo(
            "HTTP/1.1 200 \r\ncontent-length: 3\r\n\r\nabcHTTP/1.1 200 \r\ncontent-length: 0\r\n\r\n");
  }

  @Test
  void endsTheConnectionAfterOrderingATimeout() throws IOException {
    assertThat(echoRequests(ReplayEnvironment.TIMEOUT_STATUS)).containsOnlyOnce("HTTP/1.1");
  }

  private static String echoRequests(int status) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    HttpTransport.serveRequests(
        new ByteArrayInputStream(TWO_REQUESTS.getBytes(US_ASCII)),
        output,
        new Destination("127.0.0.1", 80, Set.of()),
        (destination, request) ->
            CompletableFuture.completedFuture(
                Optional.of(new RecordedResponse(status, request.headers(), request.body()))));
    return output.toString(US_ASCII);
  }
}
