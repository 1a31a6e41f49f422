package io.raceproof.images;

import java.io.IOException;

/** A failure that repeats until someone changes the image, the catalog or the credentials. */
final class ImageException extends IOException {
  private static final long serialVersionUID = 1L;

  private final String remedy;

  ImageException(String problem, String remedy) {
    super(problem);
    this.remedy = remedy;
  }

  static ImageException ofInvalidContent(String problem) {
    return new ImageException(problem, "build and push the image again");
  }

  static ImageException ofMissingContent(String problem) {
    return new ImageException(problem, "push the image, or correct the entry's `image`");
  }

  String getRemedy() {
    return remedy;
  }
}
