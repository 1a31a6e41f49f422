package com.woodvale.harness;

/** Writes progress messages to standard error. */
public final class Progress {
  private Progress() {}

  public static void log(String message) {
    System.err.println("fleet: " + message);
  }
}
