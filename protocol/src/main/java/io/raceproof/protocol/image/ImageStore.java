package io.raceproof.protocol.image;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** The images of one worker. Thread-safe. */
public interface ImageStore {
  /** Returns the absolute path of the directory that holds every {@link UnpackedImage}. */
  Path getDirectory();

  /**
   * Returns the image that most likely holds the requested build, and pulls it if needed. Returns
   * nothing if {@code request} excludes every known one.
   *
   * @param catalogName the image of the service's catalog entry
   * @throws IOException if a later attempt may succeed
   * @throws SandboxException if the image is missing, refused or invalid
   */
  Optional<UnpackedImage> findImage(ImageName catalogName, ImageRequest request) throws IOException;

  /**
   * Returns the digest of the current image of {@code service}. Looks its tag up if that is
   * unknown. Returns empty if {@code catalogName} has no tag and several images are live, because a
   * restart may then make another one current.
   */
  Optional<String> findCurrentDigest(String service, ImageName catalogName) throws IOException;

  /**
   * Returns the live build whose image is now current, if {@link #findCurrentDigest} is empty
   * because several are live.
   */
  Optional<String> findUnstableBuild(String service, ImageName catalogName);

  /**
   * Returns {@code fingerprints} with the current image of each service mixed in, and without the
   * services whose current image is unknown. Contacts no registry.
   *
   * @param recordedOrigins the processes whose builds a replay uses in place of the current ones
   */
  Map<String, Long> extendFingerprints(
      Map<String, Long> fingerprints,
      Map<String, ServiceEntry> catalog,
      Collection<Origin> recordedOrigins);
}
