package io.raceproof.agent.context;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The work that one Reactor {@code block()} subscribes to. It travels upstream in the subscriber's
 * context, with this class as its key. Thread-safe.
 */
public final class AwaitedWork implements Joinable {
  /** Later work is not joined, and makes the joiner's labels inexact. */
  private static final int MAX_COUNT = 256;

  private final List<Joinable> started = new CopyOnWriteArrayList<>();

  public synchronized void addWork(Joinable work) {
    if (started.size() < MAX_COUNT) {
      started.add(work);
    } else if (started.size() == MAX_COUNT) {
      started.add(Joinable.UNKNOWN);
    }
  }

  @Override
  public void joinInto(Task joiner) {
    started.forEach(work -> work.joinInto(joiner));
  }
}
