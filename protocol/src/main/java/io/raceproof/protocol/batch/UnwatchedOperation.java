package io.raceproof.protocol.batch;

/** A gap in coverage: an unknown command, unparsed SQL or an unsupported library version. */
public record UnwatchedOperation(String library, String description, long count) {
  /** Starts the description of a hook that has turned off. */
  public static final String DISABLED_HOOK_PREFIX = "unsupported version: ";

  /** Whether no operation of the library is recorded any more. */
  public boolean isDisabledHook() {
    return description.startsWith(DISABLED_HOOK_PREFIX);
  }
}
