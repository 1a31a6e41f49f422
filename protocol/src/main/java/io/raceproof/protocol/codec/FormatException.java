package io.raceproof.protocol.codec;

/** Input that violates a wire or storage format. The message names the field and its value. */
public final class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public FormatException(String message) {
    super(message);
  }

  public FormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
