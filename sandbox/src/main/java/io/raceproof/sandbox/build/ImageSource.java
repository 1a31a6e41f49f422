package io.raceproof.sandbox.build;

import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.UnpackedImage;
import java.util.Optional;

/** A sandbox's access to its worker's images. */
public interface ImageSource {
  ImageSource NONE = request -> Optional.empty();

  /**
   * Returns nothing if {@code request} excludes every image. May throw {@link SandboxException}.
   */
  Optional<UnpackedImage> findImage(ImageRequest request);
}
