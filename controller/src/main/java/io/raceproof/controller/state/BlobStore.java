package io.raceproof.controller.state;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Compressed candidates and proofs, one file each, which keeps them off the heap. The files are not
 * synced, because the snapshot and the log recreate them at each start.
 */
public final class BlobStore {
  private final Path directory;
  private final Map<Long, Integer> candidateSizes = new HashMap<>();

  /** Stored by ordinal. */
  public enum Kind {
    CANDIDATE,
    PROOF
  }

  BlobStore(Path directory) {
    this.directory = directory;
  }

  public byte[] readBlob(Kind kind, long blobId) throws IOException {
    return Files.readAllBytes(getPath(kind, blobId));
  }

  /** Returns 0 if there is no such candidate. */
  public int getCandidateBytes(long blobId) {
    return candidateSizes.getOrDefault(blobId, 0);
  }

  void writeBlob(Kind kind, long blobId, byte[] content) throws IOException {
    Files.write(getPath(kind, blobId), content);
    if (kind == Kind.CANDIDATE) {
      candidateSizes.put(blobId, content.length);
    }
  }

  void deleteBlobs(long blobId) throws IOException {
    candidateSizes.remove(blobId);
    for (Kind kind : Kind.values()) {
      Files.deleteIfExists(getPath(kind, blobId));
    }
  }

  void deleteAll() throws IOException {
    candidateSizes.clear();
    for (Kind kind : Kind.values()) {
      Files.createDirectories(getDirectory(kind));
      for (long blobId : listIds(kind)) {
        Files.delete(getPath(kind, blobId));
      }
    }
  }

  /** For each kind: a count, then each blob's id, length and content. */
  void writeTo(DataOutputStream output) throws IOException {
    for (Kind kind : Kind.values()) {
      long[] blobIds = listIds(kind);
      output.writeInt(blobIds.length);
      for (long blobId : blobIds) {
        byte[] content = readBlob(kind, blobId);
        output.writeLong(blobId);
        output.writeInt(content.length);
        output.write(content);
      }
    }
  }

  void readFrom(DataInputStream input) throws IOException {
    deleteAll();
    for (Kind kind : Kind.values()) {
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        long blobId = input.readLong();
        byte[] content = new byte[input.readInt()];
        input.readFully(content);
        writeBlob(kind, blobId, content);
      }
    }
  }

  private long[] listIds(Kind kind) throws IOException {
    try (Stream<Path> files = Files.list(getDirectory(kind))) {
      return files
          .mapToLong(file -> Long.parseLong(file.getFileName().toString()))
          .sorted()
          .toArray();
    }
  }

  private Path getDirectory(Kind kind) {
    return directory.resolve(kind.name().toLowerCase(Locale.ROOT));
  }

  private Path getPath(Kind kind, long blobId) {
    return getDirectory(kind).resolve(Long.toString(blobId));
  }
}
