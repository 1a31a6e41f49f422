package io.raceproof.agent.util;

/** Writes to standard error, so that the agent never initializes the host's logging framework. */
public final class AgentLog {
  private AgentLog() {}

  public static void logWarning(String message) {
    System.err.println("raceproof-agent: " + message);
  }

  public static void logFailure(String message, Throwable failure) {
    logWarning(message);
    failure.printStackTrace(System.err);
  }
}
