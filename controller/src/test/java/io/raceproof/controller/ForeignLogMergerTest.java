package io.raceproof.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.blob.BlobDirectory;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignLogMergerTest {
  private static final int BLOB_COUNT = 8;

  @TempDir Path directory;
  private final List<BlobId> blobIds = new ArrayList<>();
  private final Set<BlobId> storedIds = ConcurrentHashMap.newKeySet();
  private final CountDownLatch unstartedCopies = new CountDownLatch(BLOB_COUNT);
  private volatile boolean majorityDown;

  @Test
  void copiesOfOneBatchOverlap() throws IOException {
    createMerger().replicateBlobs(blobIds);

    assertThat(storedIds).containsExactlyInAnyOrderElementsOf(blobIds);
  }

  @Test
  void failedCopyFailsItsBatch() throws IOException {
    ForeignLogMerger merger = createMerger();
    majorityDown = true;

    assertThatThrownBy(() -> merger.replicateBlobs(blobIds))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no majority");
  }

  private ForeignLogMerger createMerger() throws IOException {
    BlobDirectory localBlobs = new BlobDirectory(directory);
    for (int index = 0; index < BLOB_COUNT; index++) {
      blobIds.add(localBlobs.storeBlob(new byte[] {(byte) index}));
    }
    return new ForeignLogMerger(null, localBlobs, new OverlapRequiringStore(), command -> {});
  }

  /** Completes no copy before all have started. */
  private final class OverlapRequiringStore implements BlobStore {
    @Override
    public BlobId storeBlob(byte[] content) throws IOException {
      if (majorityDown) {
        throw new IOException("no majority");
      }
      unstartedCopies.countDown();
      try {
        if (!unstartedCopies.await(30, TimeUnit.SECONDS)) {
          throw new IOException("the copies did not overlap");
        }
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
      storedIds.add(BlobId.of(content));
      return BlobId.of(content);
    }

    @Override
    public byte[] readBlob(BlobId id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isVerified(BlobId id) {
      return storedIds.contains(id);
    }
  }
}
