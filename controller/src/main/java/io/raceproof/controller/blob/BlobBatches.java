package io.raceproof.controller.blob;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The requests and replies of {@code READ_BLOBS}, which copies many blobs in one round trip. */
final class BlobBatches {
  static final int MAX_BATCH_BYTES = 2 << 20;

  private BlobBatches() {}

  /** Splits {@code ids} into batches. Only a batch of one blob exceeds {@link #MAX_BATCH_BYTES}. */
  static List<List<BlobId>> splitBySize(List<BlobId> ids) {
    List<List<BlobId>> batches = new ArrayList<>();
    long batchBytes = 0;
    for (BlobId id : ids) {
      if (batches.isEmpty() || batchBytes + id.byteCount() > MAX_BATCH_BYTES) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.get(batches.size() - 1).add(id);
      batchBytes += id.byteCount();
    }
    return batches;
  }

  /** Encodes the contents of those of {@code ids} that are readable. */
  static byte[] encodeContents(BlobDirectory directory, List<BlobId> ids) {
    List<Bytes> contents = new ArrayList<>();
    for (BlobId id : ids) {
      try {
        contents.add(Bytes.wrap(directory.readBlob(id)));
      } catch (IOException unreadable) {
        // The peer gets the error when it requests this blob alone.
      }
    }
    ByteWriter writer = new ByteWriter(contents.stream().mapToInt(Bytes::length).sum());
    writer.writeList(contents, writer::writeBytes);
    return writer.toBytes().unwrap();
  }

  static List<byte[]> decodeContents(byte[] reply) {
    ByteReader reader = new ByteReader(Bytes.wrap(reply));
    return reader.readList(() -> reader.readBytes().unwrap());
  }
}
