package io.raceproof.controller.blob;

import java.io.IOException;
import java.util.Set;

/** Immutable content by its address. Calls block, so callers must not hold the state's lock. */
public interface BlobStore {
  /** Returns once {@code content} is durable. */
  BlobId storeBlob(byte[] content) throws IOException;

  byte[] readBlob(BlobId id) throws IOException;

  /** Whether this node has a copy of {@code id} whose checksum matched. Does not block. */
  boolean isVerified(BlobId id);

  /** Returns the referenced blobs of which no controller has a copy. Does not block. */
  default Set<BlobId> getLostBlobs() {
    return Set.of();
  }

  /** Returns the recently measured free space of this node's disk. Does not block. */
  default long getFreeBytes() {
    return Long.MAX_VALUE / 2;
  }
}
