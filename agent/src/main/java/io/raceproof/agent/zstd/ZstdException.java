package io.raceproof.agent.zstd;

/** Lets relocated protocol classes that catch zstd-jni's exception link. See {@link Zstd}. */
public final class ZstdException extends RuntimeException {
  private static final long serialVersionUID = 1;
}
