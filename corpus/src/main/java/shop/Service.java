package shop;

/** The shop's processes. */
public enum Service {
  STOREFRONT,
  ORDERS,
  INVENTORY,
  BILLING;
  static final int BASE_PORT = Integer.parseInt(System.getenv("SHOP_BASE_PORT"));
  static final int REDIS_PORT = BASE_PORT + 10;
  static final int POSTGRES_PORT = BASE_PORT + 11;
  static final int GATEWAY_PORT = BASE_PORT + 12;
  static final int REDIS_REPLICA_PORT = BASE_PORT + 13;

  int getPort() {
    return BASE_PORT + ordinal();
  }
}
