package io.raceproof.agent.hook.okio;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.Before;
import org.jspecify.annotations.Nullable;

/** Stops Okio's watchdog in replay mode, where only the schedule makes a call time out. */
final class OkioAdvice {
  private OkioAdvice() {}

  @Before(type = "okio.AsyncTimeout", method = "enter", skipBody = true)
  static @Nullable Object skipWatchdog() {
    return AgentRuntime.getBackend().isReplay() ? true : null;
  }
}
