package com.woodvale.platform;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** How a flow generates the arbitrary value that marks a write or a response. Thread-safe. */
public enum StampStyle {
  /** Stored documents have no stamp. Code that needs one gets a UUID. */
  NONE,
  RANDOM_UUID,
  RANDOM_DIGITS,
  EPOCH_MILLIS,
  FORMATTED_TIME,
  IN_MEMORY_SEQUENCE,
  PROCESS_AND_THREAD;

  private static final AtomicLong SEQUENCE = new AtomicLong();
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMddHHmmssSSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  public String createStamp() {
    return switch (this) {
      case NONE, RANDOM_UUID -> UUID.randomUUID().toString();
      case RANDOM_DIGITS -> Integer.toString(ThreadLocalRandom.current().nextInt(1000, 10_000));
      case EPOCH_MILLIS -> Long.toString(System.currentTimeMillis());
      case FORMATTED_TIME -> TIME_FORMAT.format(Instant.now());
      case IN_MEMORY_SEQUENCE -> Long.toString(SEQUENCE.incrementAndGet());
      case PROCESS_AND_THREAD ->
          ProcessHandle.current().pid() + "/" + Thread.currentThread().getName();
    };
  }
}
