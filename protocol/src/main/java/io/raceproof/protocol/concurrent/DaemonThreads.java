package io.raceproof.protocol.concurrent;

/** Creates named threads that do not prevent the JVM from exiting. */
public final class DaemonThreads {
  private DaemonThreads() {}

  /** Returns an unstarted daemon thread that runs {@code body}. */
  public static Thread createThread(String name, Runnable body) {
    Thread thread = new Thread(body, name);
    thread.setDaemon(true);
    return thread;
  }

  /** Runs {@code body} on a new daemon thread. */
  public static void startThread(String name, Runnable body) {
    createThread(name, body).start();
  }
}
