package com.woodvale.util;

/** Validates numeric input. */
public final class Ranges {
  private Ranges() {}

  /** Throws unless {@code min <= value <= max}. */
  public static void requireInRange(String name, Number value, int min, int max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new IllegalArgumentException(
          name + " must be from " + min + " to " + max + ", but is " + value);
    }
  }
}
