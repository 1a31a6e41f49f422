package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.context.Activation;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** Leaves WebSocket handshakes alone, because the client recognizes them by the request's class. */
final class WebSocketAdvice {
  private static final String HANDSHAKE = "jdk.internal.net.http.websocket.OpeningHandshake";

  private WebSocketAdvice() {}

  @Before(type = HANDSHAKE, method = "send")
  static Activation suppressHandshake() {
    AgentRuntime.getBackend().countUnwatched("jdk-http-client", "WebSocket");
    return Tracer.suppress();
  }

  @After(type = HANDSHAKE, method = "send")
  static void endHandshake(@State Activation suppression, @Thrown @Nullable Throwable failure) {
    suppression.close();
  }
}
