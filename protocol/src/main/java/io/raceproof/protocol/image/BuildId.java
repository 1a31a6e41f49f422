package io.raceproof.protocol.image;

import io.raceproof.protocol.event.Origin;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parts of {@link Origin#buildDigest}. It cannot hold a registry or a repository, so an event
 * can only choose among the images of the catalog's.
 *
 * @param classDigest the digest of the class path's content
 * @param qualifier the tag or digest of the process's image; empty if unknown
 */
public record BuildId(String classDigest, String qualifier) {
  private static final Pattern QUALIFIER =
      Pattern.compile("(?:@(sha256:[0-9a-f]{64})|^[^@]*:(\\w[\\w.-]{0,127}))\\z");
  private static final Pattern SEPARATOR = Pattern.compile("[@:]");

  /** Accepts any text. An invalid qualifier counts as unknown. */
  public static BuildId parse(String buildDigest) {
    return new BuildId(SEPARATOR.split(buildDigest, 2)[0], findQualifier(buildDigest));
  }

  /** Returns the digest of an image reference, else its tag, else an empty string. */
  public static String findQualifier(String reference) {
    Matcher matcher =
        QUALIFIER.matcher(ImageName.isDigest(reference) ? "@" + reference : reference);
    if (!matcher.find()) {
      return "";
    }
    return matcher.group(1) == null ? matcher.group(2) : matcher.group(1);
  }

  public String format() {
    return new ImageName(classDigest, qualifier).toString();
  }
}
