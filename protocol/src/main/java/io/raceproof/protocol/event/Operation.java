package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Bytes;

/**
 * The bytes that one event exchanged, after redaction.
 *
 * @param target the {@code host:port} that a call addressed, the {@code :port} on which an entry
 *     arrived, a command's store identity, or the name of a queue or job
 * @param response empty unless {@code completion} is {@code REPLIED}
 * @param seedHints what only a store's seeding reads, such as pre-images and script bodies. It is
 *     no part of the exchange, so comparisons of operations ignore it
 */
public record Operation(
    Protocol protocol,
    String target,
    Bytes request,
    Bytes response,
    Completion completion,
    Bytes seedHints) {
  /** The hints of a call that holds its own bodies, although an instrumented callee replied. */
  public static final Bytes INSTRUMENTED_CALLEE_HINT = Bytes.wrap(new byte[] {1});

  /** The hints of a failed call to an address at which only uninstrumented servers have replied. */
  public static final Bytes THIRD_PARTY_HINT = Bytes.wrap(new byte[] {2});

  /** The hints of an {@link Event#toOutline outline}. */
  static final Bytes OUTLINE_HINT = Bytes.wrap(new byte[] {3});

  /** Occurs in the hints of a command that may write keys which its accesses omit. */
  public static final String UNMODELED_WRITES_HINT = "<unmodeled writes>";

  /** Ends the name of a job that is one callback of a subscription outside any request. */
  public static final String SUBSCRIPTION_SUFFIX = " (subscription)";

  public Operation(
      Protocol protocol, String target, Bytes request, Bytes response, Completion completion) {
    this(protocol, target, request, response, completion, Bytes.EMPTY);
  }

  /** Whether this is a job that no sandbox can start. */
  public boolean isSubscriptionJob() {
    return protocol == Protocol.JOB && target.endsWith(SUBSCRIPTION_SUFFIX);
  }

  public Operation withTarget(String replacement) {
    return new Operation(protocol, replacement, request, response, completion, seedHints);
  }

  public Operation withContent(Bytes newRequest, Bytes newResponse, Bytes newSeedHints) {
    return new Operation(protocol, target, newRequest, newResponse, completion, newSeedHints);
  }
}
