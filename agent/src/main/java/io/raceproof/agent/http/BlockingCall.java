package io.raceproof.agent.http;

import org.jspecify.annotations.Nullable;

/**
 * The call that a blocking client is executing on this thread. It lets a hook change the library's
 * own copy of a request, and never the caller's, which threads may share. Thread-confined.
 */
public final class BlockingCall {
  private static final ThreadLocal<@Nullable BlockingCall> CURRENT = new ThreadLocal<>();

  private final @Nullable BlockingCall outer = CURRENT.get();
  private final @Nullable Recording recording;

  /** {@code headers} are those of the exchange's request. */
  public record Recording(ClientExchange exchange, HeaderCapture headers) {}

  private BlockingCall(@Nullable Recording recording) {
    this.recording = recording;
  }

  /** Hides the enclosing call, such as that of an interceptor which makes this one. */
  public static BlockingCall enterCall(@Nullable Recording recording) {
    BlockingCall entered = new BlockingCall(recording);
    CURRENT.set(entered);
    return entered;
  }

  public static @Nullable Recording findRecording() {
    BlockingCall current = CURRENT.get();
    return current == null ? null : current.recording;
  }

  /** Returns the call's exchange, if it is recorded. */
  public @Nullable ClientExchange exitCall() {
    CURRENT.set(outer);
    return recording == null ? null : recording.exchange;
  }
}
