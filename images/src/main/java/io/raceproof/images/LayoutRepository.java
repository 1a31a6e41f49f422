package io.raceproof.images;

import com.google.common.hash.Hashing;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A directory in the OCI image layout. Its default tag is its only one, or else {@code latest}. */
record LayoutRepository(Path directory) implements ImageRepository {
  private static final String NAME_ANNOTATION = "org.opencontainers.image.ref.name";

  @Override
  public FetchedManifest fetchManifest(String qualifier) throws IOException {
    byte[] json =
        readJson(getBlobFile(ImageName.isDigest(qualifier) ? qualifier : resolveTag(qualifier)));
    return new FetchedManifest("sha256:" + Hashing.sha256().hashBytes(json), Manifest.decode(json));
  }

  @Override
  public void copyBlob(String digest, OutputStream output) throws IOException {
    try (InputStream input = openFile(getBlobFile(digest))) {
      input.transferTo(output);
    }
  }

  @Override
  public void close() {}

  private String resolveTag(String qualifier) throws IOException {
    List<Manifest.Descriptor> entries =
        Manifest.decode(readJson(directory.resolve("index.json"))).manifests();
    if (qualifier.isEmpty() && entries.size() == 1) {
      return entries.get(0).digest();
    }
    String tag = qualifier.isEmpty() ? "latest" : qualifier;
    for (Manifest.Descriptor entry : entries) {
      // Some tools store a whole reference.
      String name = entry.annotations().getOrDefault(NAME_ANNOTATION, "");
      if (name.equals(tag) || BuildId.findQualifier(name).equals(tag)) {
        return entry.digest();
      }
    }
    throw ImageException.ofMissingContent("the layout has no tag " + tag);
  }

  private Path getBlobFile(String digest) {
    return directory.resolve("blobs").resolve(digest.replace(':', '/'));
  }

  private static byte[] readJson(Path file) throws IOException {
    try (InputStream input = openFile(file)) {
      return input.readNBytes(Manifest.MAX_JSON_BYTES);
    }
  }

  private static InputStream openFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw ImageException.ofMissingContent("the file " + file + " does not exist");
    }
    return Files.newInputStream(file);
  }
}
