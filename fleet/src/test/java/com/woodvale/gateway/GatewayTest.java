package com.woodvale.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.woodvale.util.Document;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayTest {
  private static final Document BODY = Document.of("reference", "order-1").with("amount", 900);
  private final Gateway gateway = new Gateway();

  @Test
  void chargesOncePerIdempotencyKey() {
    callGateway(GatewayPaths.OPEN_ACCOUNT);
    for (String key : List.of("a", "a", "b")) {
      gateway.handleCall(GatewayPaths.CHARGE, BODY, key);
    }
    callGateway(GatewayPaths.CHARGE);
    assertThat(callGateway(GatewayPaths.READ_ACCOUNT).getLong("net_charges")).isEqualTo(3);
  }

  @Test
  void rejectsSecondCapture() {
    callGateway(GatewayPaths.OPEN_ACCOUNT);
    assertThat(callGateway(GatewayPaths.CAPTURE).isAccepted()).isTrue();
    assertThat(callGateway(GatewayPaths.CAPTURE).isAccepted()).isFalse();
  }

  @Test
  void countsCallAfterTrialAsReplayed() {
    callGateway(GatewayPaths.OPEN_ACCOUNT);
    callGateway(GatewayPaths.CHARGE);
    callGateway(GatewayPaths.CLOSE_ACCOUNT);
    assertThat(callGateway(GatewayPaths.READ_TOTALS).getLong("replayed_calls")).isZero();
    callGateway(GatewayPaths.CHARGE);
    assertThat(callGateway(GatewayPaths.READ_TOTALS).getLong("replayed_calls")).isEqualTo(1);
  }

  private Document callGateway(String path) {
    return gateway.handleCall(path, BODY, null);
  }
}
