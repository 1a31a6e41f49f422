package io.raceproof.sandbox.build;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.UnpackedImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the images that a sandbox uses in its worker's cache. The kernel releases the locks when
 * the sandbox ends. Thread-safe.
 */
public final class ImageLocks implements ImageSource {
  private final ImageSource source;
  private final Map<Path, FileChannel> channels = new HashMap<>();

  public ImageLocks(ImageSource source) {
    this.source = source;
  }

  @Override
  public Optional<UnpackedImage> findImage(ImageRequest request) {
    Optional<UnpackedImage> image = source.findImage(request);
    image.ifPresent(this::lockImage);
    return image;
  }

  /** Unlocks all images except {@code usedImages}. */
  public synchronized void retainImages(Collection<UnpackedImage> usedImages) {
    List<Path> usedFiles = usedImages.stream().map(UnpackedImage::getLockFile).toList();
    try {
      for (Map.Entry<Path, FileChannel> entry : channels.entrySet()) {
        if (!usedFiles.contains(entry.getKey())) {
          entry.getValue().close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    channels.keySet().retainAll(usedFiles);
  }

  private synchronized void lockImage(UnpackedImage image) {
    Path file = image.getLockFile();
    if (channels.containsKey(file)) {
      return;
    }
    try {
      FileChannel channel = FileChannel.open(file);
      channels.put(file, channel);
      channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
      if (!Files.exists(file)) {
        throw new NoSuchFileException(file.toString());
      }
    } catch (IOException e) {
      throw new SandboxException(
          "the image " + image.digest() + " left the cache before the sandbox could use it: " + e,
          "repeat the replay, and raise `--image-cache-mib`");
    }
  }
}
