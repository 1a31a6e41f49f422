package io.raceproof.controller.blob;

import java.io.IOException;

/** Immutable content by its address. Calls block, so callers must not hold the state's lock. */
public interface BlobStore {
  /** Returns once {@code content} is durable. */
  BlobId storeBlob(byte[] content) throws IOException;

  byte[] readBlob(BlobId id) throws IOException;
}
