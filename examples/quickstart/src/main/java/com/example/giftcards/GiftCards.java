package com.example.giftcards;

import redis.clients.jedis.UnifiedJedis;

/** Gift card balances in Redis, in cents. Many request threads call it at once. */
final class GiftCards {
  private static final long FRAUD_CHECK_MILLIS = 100;

  private final UnifiedJedis redis;

  GiftCards(UnifiedJedis redis) {
    this.redis = redis;
  }

  /** Sets the card's balance to {@code amount} and returns it. */
  long issueCard(String cardId, long amount) {
    redis.set(formatKey(cardId), Long.toString(amount));
    return amount;
  }

  long getBalance(String cardId) {
    String balance = redis.get(formatKey(cardId));
    return balance == null ? 0 : Long.parseLong(balance);
  }

  /** Adds {@code amount} to the card and returns the new balance. */
  long addFunds(String cardId, long amount) {
    long balance = getBalance(cardId) + amount;
    checkForFraud();
    redis.set(formatKey(cardId), Long.toString(balance));
    return balance;
  }

  /** Simulates the latency of a fraud check. */
  private static void checkForFraud() {
    try {
      Thread.sleep(FRAUD_CHECK_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the fraud check was interrupted", e);
    }
  }

  private static String formatKey(String cardId) {
    return "card:" + cardId + ":balance";
  }
}
