package com.example.kafka;

/** Puts an application's frame on the stack of a poll. */
public final class PollLoop {
  private PollLoop() {}

  public static void runPoll(Runnable poll) {
    poll.run();
  }
}
