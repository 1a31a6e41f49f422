package io.raceproof.agent.hook.jdbc;

import org.jspecify.annotations.Nullable;

/** The recording of one connection or statement. It must not strongly reference that object. */
interface CallHandler {
  /** Calls the driver at most once, and returns the result for the application. */
  @Nullable Object handleCall(DriverCall call) throws Throwable;
}
