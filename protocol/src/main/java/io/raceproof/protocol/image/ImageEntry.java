package io.raceproof.protocol.image;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a catalog entry that describes its container.
 *
 * @param keepsEntrypoint whether the entry's command follows the image's entrypoint, and does not
 *     replace it
 * @param workingDirectory a path in the image; null for the image's own
 * @param files the text of each file that is added to the container, by absolute path
 */
public record ImageEntry(
    ImageName name,
    boolean keepsEntrypoint,
    @Nullable String workingDirectory,
    Map<String, String> files) {
  public ImageEntry withName(ImageName replacement) {
    return new ImageEntry(replacement, keepsEntrypoint, workingDirectory, files);
  }
}
