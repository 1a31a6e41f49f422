package shop.set5;

/** A framework convention that an {@link Application} enables. */
enum Option {
  /** Loading the root loads every child collection. */
  EAGER_CHILDREN,
  /** A flush writes only dirty columns. */
  DYNAMIC_UPDATE,
  /** Audit timestamps come from now(). */
  DATABASE_CLOCK,
  /** The database generates UUIDs as child ids. */
  UUID_KEYS,
  /** An interceptor checks the tenant and logs each request with its response. */
  OPERATION_LOG,
  /** Errors have HTTP status 200 and a code in the body. */
  RESULT_CODES,
  /** No exception handler exists, so errors have HTTP status 500. */
  SERVER_ERRORS,
  /** A client logs in, and its request carries only the session token. */
  SESSION_TOKENS,
  /** An optimistic lock failure or unique violation restarts the handler. */
  RETRY
}
