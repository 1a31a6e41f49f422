package com.woodvale.platform;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a flow names its keys, fields, tables, columns and endpoints. Each renaming is its own
 * inverse.
 */
public enum Naming {
  PLAIN,
  /** Every name is in ROT13, and so has no meaning. */
  OPAQUE,
  /** Business data and bookkeeping exchange their names, as do readers and writers. */
  MISLEADING;

  private static final Map<String, String> EXCHANGED_NAMES =
      parsePairs(
          """
    balance=requests cart=log stock=finished points=misses order=metrics coupon=retries
    gifts=views bookings=visitors price=cache invoice=debug subscription=heartbeat total=peak
    discount=hits cash=telemetry quote=trace parcel=latest ledger=history lock=voucher
    orders=access_events payments=audit_trail refunds=diagnostics fetches=charges
    outbox=transfers amount=latency_ms quantity=retry_count status=last_seen version=price_cents
    attempts=credits http_status=amount_due bytes=cents state=note error=info sold=view_count
    pay=ping reserve=preview debit=search redeem=lookup page=purchase reward=health read=settle
    """);

  public String rename(String name) {
    return switch (this) {
      case PLAIN -> name;
      case OPAQUE -> rotateLetters(name);
      case MISLEADING -> EXCHANGED_NAMES.getOrDefault(name, name);
    };
  }

  private static String rotateLetters(String name) {
    StringBuilder rotated = new StringBuilder();
    name.chars()
        .map(letter -> letter >= 'a' && letter <= 'z' ? 'a' + (letter - 'a' + 13) % 26 : letter)
        .forEach(rotated::appendCodePoint);
    return rotated.toString();
  }

  private static Map<String, String> parsePairs(String pairs) {
    return Stream.of(pairs.strip().split("\\s+", -1))
        .map(pair -> pair.split("=", -1))
        .flatMap(names -> Stream.of(Map.entry(names[0], names[1]), Map.entry(names[1], names[0])))
        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
