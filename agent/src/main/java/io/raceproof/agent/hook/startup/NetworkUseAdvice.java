package io.raceproof.agent.hook.startup;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.Before;

/** A service that opens a socket has applied its settings for the network. */
final class NetworkUseAdvice {
  private NetworkUseAdvice() {}

  @Before(
      type = "sun.nio.ch.Net",
      method = {"bind(", "connect("})
  static void allowNetworkUse() {
    AgentRuntime.getBackend().allowNetworkUse();
  }
}
