package io.raceproof.protocol.image;

import java.util.Set;

/**
 * Asks for an image in the repository that the catalog names for {@code service}.
 *
 * @param qualifier the tag or digest that production reported; empty for the current image
 * @param excludedDigests the images that are known to hold other classes than the recorded build
 */
public record ImageRequest(String service, String qualifier, Set<String> excludedDigests) {
  public ImageRequest {
    if (!BuildId.findQualifier(new BuildId("", qualifier).format()).equals(qualifier)) {
      throw new IllegalArgumentException("qualifier is not a tag or a digest: " + qualifier);
    }
  }
}
