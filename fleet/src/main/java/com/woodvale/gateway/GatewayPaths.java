package com.woodvale.gateway;

/** The gateway's endpoints. Each takes a {@code reference} and an {@code amount}. */
public final class GatewayPaths {
  /** Charges once per idempotency key, and on every call without one. */
  public static final String CHARGE = "/v1/charges";

  /** Charges once per reference and rejects later calls. */
  public static final String CAPTURE = "/v1/captures";

  public static final String REFUND = "/v1/refunds";

  /** Pays a customer once per idempotency key, and on every call without one. */
  public static final String PAYOUT = "/v1/payouts";

  /** Responds only after its callback, which the load generator sends on the gateway's behalf. */
  public static final String VERIFICATION = "/v1/verifications";

  /** A read-only POST. */
  public static final String QUOTE = "/v1/quotes";

  /** A read-only POST with a configurable latency. */
  public static final String STATEMENT = "/v1/statements";

  public static final String LOCK = "/v1/locks/acquire";
  public static final String UNLOCK = "/v1/locks/release";

  // Only the load generator calls the endpoints below.
  public static final String OPEN_ACCOUNT = "/audit/open";
  public static final String CLOSE_ACCOUNT = "/audit/close";
  public static final String READ_ACCOUNT = "/audit/account";
  public static final String SET_STATEMENT_LATENCY = "/audit/latency";
  public static final String FINISH_VERIFICATION = "/audit/verified";
  public static final String READ_TOTALS = "/audit/totals";

  private GatewayPaths() {}
}
