package io.raceproof.benchmarks.clocks;

import org.jspecify.annotations.Nullable;

/**
 * A way to track causal order along calls.
 *
 * @param <T> the mutable clock of one task
 * @param <S> an immutable stamp, which a message carries
 */
interface ClockScheme<T, S> {
  /** {@code request} is null for the root of a trace. */
  T startTask(int serviceIndex, @Nullable S request);

  S stampAccess(T task);

  S stampRequest(T task);

  /**
   * {@code continuing} says whether the task works after responding, which an agent cannot know in
   * advance.
   */
  S stampResponse(T task, boolean continuing);

  void joinResponse(T task, S request, S response);

  /** Compares the stamps of two distinct accesses. */
  boolean precedes(S earlier, S later);

  int measureBytes(S stamp);
}
