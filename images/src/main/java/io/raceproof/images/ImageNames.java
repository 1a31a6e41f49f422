package io.raceproof.images;

import com.google.cloud.tools.jib.api.ImageReference;
import com.google.cloud.tools.jib.api.InvalidImageReferenceException;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the names that users give to images. */
public final class ImageNames {
  private static final Pattern LAYOUT =
      Pattern.compile("(?:oci:)?([^:@]+)(?::\\w[\\w.-]*)?(?:@sha256:[0-9a-f]{64})?");

  private ImageNames() {}

  /**
   * Accepts a Docker reference, or the path of an OCI image layout. A path that does not exist yet
   * must start with {@code oci:}, {@code ./}, {@code ../} or {@code /}. Throws {@link
   * IllegalArgumentException}.
   */
  public static ImageName parseName(String text, Path baseDirectory) {
    Matcher layout = LAYOUT.matcher(text);
    if (layout.matches()
        && (text.matches("(oci:|\\.{0,2}/).*")
            || Files.exists(baseDirectory.resolve(layout.group(1)).resolve("oci-layout")))) {
      return new ImageName(
          ImageName.LAYOUT_PREFIX + baseDirectory.resolve(layout.group(1)).normalize(),
          BuildId.findQualifier(text.substring(layout.end(1))));
    }
    try {
      ImageReference reference = ImageReference.parse(text);
      if (reference.isScratch()) {
        throw new InvalidImageReferenceException(text);
      }
      return new ImageName(
          reference.getRegistry() + "/" + reference.getRepository(), BuildId.findQualifier(text));
    } catch (InvalidImageReferenceException e) {
      throw new IllegalArgumentException(
          "expected REGISTRY/REPOSITORY in lower case and without a scheme, or oci:DIRECTORY, then"
              + " optionally :TAG or @sha256:DIGEST; found '"
              + text
              + "'",
          e);
    }
  }
}
