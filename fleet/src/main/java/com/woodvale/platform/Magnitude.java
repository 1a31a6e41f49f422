package com.woodvale.platform;

import java.time.Instant;

/** The size of the numbers that a flow's clients send. */
public enum Magnitude {
  TYPICAL,
  AMOUNT_ONE,
  AMOUNT_TWO,
  BALANCE_NEAR_EPOCH_SECONDS,
  BALANCE_NEAR_EPOCH_MILLIS;

  /** Returns the number that a request adds, subtracts or pays. */
  public long adjustAmount(long typical) {
    return switch (this) {
      case AMOUNT_ONE -> 1;
      case AMOUNT_TWO -> 2;
      default -> typical;
    };
  }

  /** Returns an initial balance, stock or price, which is at least {@code typical}. */
  public long adjustBalance(long typical) {
    return switch (this) {
      case BALANCE_NEAR_EPOCH_SECONDS -> Instant.now().getEpochSecond() + typical;
      case BALANCE_NEAR_EPOCH_MILLIS -> System.currentTimeMillis() + typical;
      default -> typical;
    };
  }
}
