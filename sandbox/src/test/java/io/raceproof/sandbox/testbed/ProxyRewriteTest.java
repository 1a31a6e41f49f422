package io.raceproof.sandbox.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxyRewriteTest {
  @ParameterizedTest
  @CsvSource({
    "/stock/7, /stock/7, /release/8, /release/8",
    "/api/inventory/stock/7, /stock/7, /api/inventory/release/8?n=1, /release/8?n=1",
    "/stock/7, /v2/stock/7, /release/8, /v2/release/8",
    "/stock/stock/7, /stock/7, /stock/stock/8, /stock/8",
    "/shop/7/stock, /stock?shop=7, /shop/8/stock, /stock?shop=8",
    "/inventory/stock/7, /stock/7, /billing/charge, /billing/charge"
  })
  void repeatsTheRecordedRewrite(String sent, String received, String live, String expected) {
    assertThat(new ProxyRewrite(createRequest(sent), createRequest(received)).rewriteUri(live))
        .isEqualTo(expected);
  }

  private static RecordedRequest createRequest(String uri) {
    return new RecordedRequest("GET", uri, List.of(), HttpBody.of(Bytes.EMPTY));
  }
}
