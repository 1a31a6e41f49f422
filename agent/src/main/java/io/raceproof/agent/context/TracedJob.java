package io.raceproof.agent.context;

import org.jspecify.annotations.Nullable;

/** The agent adds this interface to Kotlin's coroutines. Only their hook knows the state's type. */
public interface TracedJob {
  @Nullable Object getRaceproofState();

  void setRaceproofState(@Nullable Object state);
}
