package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.agent.weave.HostException;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Origin;
import io.raceproof.redaction.Redactor;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Once the driver has run, a null result or any exception but a HostException would repeat it. */
class DriverCallTest implements Backend {
  @BeforeEach
  void installBackend() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
  }

  @Test
  void resultSurvivesAFailureThatCannotBeReported() throws Exception {
    assertThat(interceptWithFailure(() -> 7)).isEqualTo(7);
  }

  @Test
  void errorSurvivesAFailureThatCannotBeReported() {
    SQLException error = new SQLException("duplicate key");

    assertThatThrownBy(
            () ->
                interceptWithFailure(
                    () -> {
                      throw error;
                    }))
        .isInstanceOf(HostException.class)
        .hasCause(error);
  }

  private static @Nullable Object interceptWithFailure(Callable<Object> driver)
      throws NoSuchMethodException {
    InterceptionAdvice.addHandler(
        driver,
        call -> {
          try {
            call.invokeDriver();
          } catch (SQLException expected) {
            // The recording of either outcome fails.
          }
          throw new StackOverflowError();
        });
    return InterceptionAdvice.interceptCall(driver, Callable.class.getMethod("call"), null);
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "shop", "shop-1", "");
  }

  @Override
  public HybridClock getClock() {
    return HybridClock.createSystemClock();
  }

  @Override
  public void emit(DeferredEvent event) {
    throw new AssertionError("no event is expected");
  }

  @Override
  public void countUnwatched(String library, String description) {}

  @Override
  public void reportFailure(String library, Throwable failure) {
    throw new StackOverflowError("the report of a failure needs stack too");
  }
}
