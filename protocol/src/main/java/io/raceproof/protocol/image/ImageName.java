package io.raceproof.protocol.image;

/**
 * The name of an image.
 *
 * @param repository {@code registry/path}, or {@code oci:} and the absolute path of an image layout
 * @param qualifier a tag, a digest such as {@code sha256:...}, or empty
 */
public record ImageName(String repository, String qualifier) {
  public static final String LAYOUT_PREFIX = "oci:";

  public static boolean isDigest(String qualifier) {
    return qualifier.startsWith("sha256:");
  }

  public ImageName withQualifier(String replacement) {
    return new ImageName(repository, replacement);
  }

  @Override
  public String toString() {
    return qualifier.isEmpty()
        ? repository
        : repository + (isDigest(qualifier) ? "@" : ":") + qualifier;
  }
}
