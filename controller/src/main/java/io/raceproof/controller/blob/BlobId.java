package io.raceproof.controller.blob;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The content address of a blob. */
public record BlobId(String sha256, int byteCount) {
  private static final Pattern DIGEST_PATTERN = Pattern.compile("[0-9a-f]{64}");

  public BlobId {
    if (!DIGEST_PATTERN.matcher(sha256).matches()) {
      throw new IllegalArgumentException("sha256 must be 64 hexadecimal digits, found " + sha256);
    }
  }

  public static BlobId of(byte[] content) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(content);
      return new BlobId(HexFormat.of().formatHex(digest), content.length);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform must support SHA-256", e);
    }
  }
}
