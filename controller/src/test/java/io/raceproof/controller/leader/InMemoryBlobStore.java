package io.raceproof.controller.leader;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Blobs without a disk or peers. */
final class InMemoryBlobStore implements BlobStore {
  long freeBytes = 1L << 40;
  private final Map<BlobId, byte[]> contents = new ConcurrentHashMap<>();
  private final Set<BlobId> lostIds = new HashSet<>();

  @Override
  public BlobId storeBlob(byte[] content) {
    BlobId id = BlobId.of(content);
    freeBytes -= content.length;
    contents.put(id, content);
    return id;
  }

  @Override
  public byte[] readBlob(BlobId id) throws IOException {
    return Optional.ofNullable(contents.get(id))
        .orElseThrow(() -> new NoSuchFileException(id.sha256()));
  }

  @Override
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public boolean isVerified(BlobId id) {
    return contents.containsKey(id);
  }

  @Override
  public Set<BlobId> getLostBlobs() {
    return Set.copyOf(lostIds);
  }

  /** Returns the content of {@code id}. */
  byte[] loseBlob(BlobId id) {
    lostIds.add(id);
    return contents.remove(id);
  }

  void retainBlobs(Set<BlobId> ids) {
    contents.keySet().retainAll(ids);
  }
}
