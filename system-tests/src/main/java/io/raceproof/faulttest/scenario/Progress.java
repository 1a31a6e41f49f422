package io.raceproof.faulttest.scenario;

import io.raceproof.faulttest.history.Micros;

/** Prints progress to standard error, with times that match the nodes' logs. */
public final class Progress {
  private Progress() {}

  public static void printLine(String message) {
    System.err.println(Micros.formatTime(Micros.readClock()) + " " + message);
  }
}
