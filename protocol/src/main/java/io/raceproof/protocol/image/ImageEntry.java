package io.raceproof.protocol.image;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a catalog entry that describes its container.
 *
 * @param keepsEntrypoint whether the entry's command follows the image's entrypoint, and does not
 *     replace it
 * @param workingDirectory a path in the image; null for the image's own
 * @param files the text of each file that is added to the container, by absolute path
 * @param binaryFiles as {@code files}, with the content in Base64
 * @param volumes the directories that have none of the image's files
 */
public record ImageEntry(
    ImageName name,
    boolean keepsEntrypoint,
    @Nullable String workingDirectory,
    Map<String, String> files,
    Map<String, String> binaryFiles,
    List<String> volumes) {
  public ImageEntry(
      ImageName name,
      boolean keepsEntrypoint,
      @Nullable String workingDirectory,
      Map<String, String> files) {
    this(name, keepsEntrypoint, workingDirectory, files, Map.of(), List.of());
  }

  public ImageEntry withName(ImageName replacement) {
    return new ImageEntry(
        replacement, keepsEntrypoint, workingDirectory, files, binaryFiles, volumes);
  }

  /** A build's fingerprint hashes this, and must stay equal across releases for an equal entry. */
  @Override
  public String toString() {
    return "ImageEntry[name=%s, keepsEntrypoint=%s, workingDirectory=%s, files=%s]%s"
        .formatted(
            name,
            keepsEntrypoint,
            workingDirectory,
            files,
            binaryFiles.isEmpty() && volumes.isEmpty() ? "" : List.of(binaryFiles, volumes));
  }
}
