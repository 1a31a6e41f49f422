package io.raceproof.images;

import io.raceproof.protocol.image.ImageName;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/**
 * A source of manifests and blobs, opened for one pull by one thread. A lasting failure is an
 * {@link ImageException}.
 */
interface ImageRepository extends Closeable {
  /** {@code digest} is computed from the manifest's bytes. */
  record FetchedManifest(String digest, Manifest manifest) {}

  static ImageRepository open(String repository, Path dockerConfigFile) {
    return repository.startsWith(ImageName.LAYOUT_PREFIX)
        ? new LayoutRepository(Path.of(repository.substring(ImageName.LAYOUT_PREFIX.length())))
        : new RegistryRepository(repository, dockerConfigFile);
  }

  /** {@code qualifier} is a tag, a digest, or empty for the default tag. */
  FetchedManifest fetchManifest(String qualifier) throws IOException;

  /** The caller verifies the content. */
  void copyBlob(String digest, OutputStream output) throws IOException;
}
