package io.raceproof.redaction;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A header's or cookie's name in lower case, and whether its value is a credential.
 *
 * @param exempt whether it names a token that grants no access
 */
public record HeaderName(String original, String lowerCase, boolean credential, boolean exempt) {
  /** Direct-mapped. Threads share its immutable entries without synchronization. */
  private static final @Nullable HeaderName[] CACHE = new HeaderName[256];

  public static HeaderName of(String name) {
    int index = name.hashCode() & (CACHE.length - 1);
    HeaderName cached = CACHE[index];
    if (cached == null || !cached.original.equals(name)) {
      String lowerCase = name.toLowerCase(Locale.ROOT);
      cached =
          new HeaderName(
              name,
              lowerCase,
              CredentialHeaders.isCredential(lowerCase),
              CredentialHeaders.isExempt(lowerCase));
      CACHE[index] = cached;
    }
    return cached;
  }
}
