package com.woodvale.host;

import com.woodvale.gateway.Gateway;
import com.woodvale.platform.ResponseStyle;
import com.woodvale.platform.Traits;
import com.woodvale.util.Http;
import java.io.IOException;

/** The entry point of the gateway process, which never runs under the agent. */
public final class GatewayMain {
  private GatewayMain() {}

  public static void main(String[] arguments) throws IOException {
    Gateway gateway = new Gateway();
    Http.startServer(
        HostEnvironment.readBindAddress(),
        (exchange, body) ->
            ResponseStyle.STATUS_CODE.buildResponse(
                gateway.handleCall(
                    exchange.getRequestURI().getPath(),
                    body,
                    exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                Traits.PLAIN));
  }
}
