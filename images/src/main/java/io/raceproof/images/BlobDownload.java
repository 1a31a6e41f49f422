package io.raceproof.images;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes one blob to a file, and verifies it against its descriptor. */
final class BlobDownload extends OutputStream {
  private final Manifest.Descriptor blob;
  private final OutputStream output;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private long byteCount;

  private BlobDownload(Manifest.Descriptor blob, OutputStream output) {
    this.blob = blob;
    this.output = output;
  }

  static void downloadBlob(
      ImageRepository repository, Manifest.Descriptor blob, Path file, long maxBytes)
      throws IOException {
    if (blob.size() > maxBytes) {
      throw ImageCache.createSizeError();
    }
    try (OutputStream output = Files.newOutputStream(file)) {
      BlobDownload download = new BlobDownload(blob, output);
      repository.copyBlob(blob.digest(), download);
      if (download.byteCount != blob.size()) {
        throw download.createMismatchError();
      }
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** The last byte triggers the check, ahead of a library's own, whose error has no public type. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return;
    }
    byteCount += length;
    if (byteCount > blob.size()) {
      throw createMismatchError();
    }
    hasher.putBytes(bytes, offset, length);
    if (byteCount == blob.size() && !blob.digest().equals("sha256:" + hasher.hash())) {
      throw createMismatchError();
    }
    output.write(bytes, offset, length);
  }

  private ImageException createMismatchError() {
    return ImageException.ofInvalidContent(
        "the content of its blob " + blob.digest() + " does not match that digest and its size");
  }
}
