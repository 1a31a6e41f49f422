package io.raceproof.redaction;

import io.raceproof.protocol.codec.Hashing;
import java.util.Arrays;
import java.util.Base64;

/**
 * The placeholder that replaces a JWT's signature in a recording, and that a sandbox accepts. It is
 * a fixed prefix and a hash of the header and claims, so it reveals nothing about the signing key.
 */
public final class JwtSignatures {
  /** The start of every placeholder in Base64url. */
  static final String ENCODED_PREFIX = "redacted";

  private static final byte[] PREFIX = Base64.getUrlDecoder().decode(ENCODED_PREFIX);

  private JwtSignatures() {}

  /** {@code signingInput} is the encoded header, a dot and the encoded claims. */
  public static byte[] createPlaceholder(String signingInput, int byteCount) {
    byte[] signature = Arrays.copyOf(PREFIX, byteCount);
    long hash = Hashing.hashText(signingInput);
    for (int index = PREFIX.length; index < byteCount; index++) {
      signature[index] = (byte) Hashing.combineHashes(hash, index);
    }
    return signature;
  }

  /** Also matches after the headers of DER, to which libraries convert an ECDSA signature. */
  public static boolean isPlaceholder(byte[] signature) {
    int maxDerHeaderLength = 5;
    for (int offset = 0;
        offset <= maxDerHeaderLength && offset + PREFIX.length <= signature.length;
        offset++) {
      if (Arrays.equals(signature, offset, offset + PREFIX.length, PREFIX, 0, PREFIX.length)) {
        return true;
      }
    }
    return false;
  }
}
