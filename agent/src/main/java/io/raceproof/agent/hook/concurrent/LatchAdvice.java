package io.raceproof.agent.hook.concurrent;

import io.raceproof.agent.context.Joins;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Joins the tasks that counted a latch down. */
final class LatchAdvice {
  private LatchAdvice() {}

  @After(type = "java.util.concurrent.CountDownLatch", method = "await")
  static void joinLatch(@This CountDownLatch latch, @Return @Nullable Boolean opened) {
    if (opened == null || opened) {
      Joins.join(latch);
    }
  }
}
