package io.raceproof.protocol.event;

import io.raceproof.protocol.codec.Hashing;

/**
 * Marks the HTTP calls with which a service starts, such as those to a registry or a configuration
 * server. Each counts as a read of a key of its service, so collectors keep it as they keep any
 * reader's example.
 */
public final class StartupCalls {
  public static final String STORE = "startup";

  private StartupCalls() {}

  /**
   * Returns the access of a call. Its key spells the hash of {@code route} in letters, so that it
   * is a pattern of its own.
   */
  public static Access createAccess(String service, String route) {
    StringBuilder key = new StringBuilder(getResource(service).key());
    for (long hash = Hashing.hashText(route); hash != 0; hash >>>= 4) {
      key.append((char) ('g' + (hash & 15)));
    }
    return new Access(
        new Resource(STORE, key.toString(), ""),
        AccessType.READ,
        ValueSummary.UNKNOWN,
        ValueSummary.UNKNOWN);
  }

  /** Returns the resource whose readers are the start-up calls of {@code service}. */
  public static Resource getResource(String service) {
    return new Resource(STORE, service + ":", "");
  }

  public static boolean isStartupCall(Event event) {
    return event.kind() == EventKind.CALL
        && !event.accesses().isEmpty()
        && event.accesses().get(0).resource().store().equals(STORE);
  }

  /** Reverses {@link #getResource}. */
  public static String getService(Resource resource) {
    return resource.key().substring(0, resource.key().lastIndexOf(':'));
  }
}
