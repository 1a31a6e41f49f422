package io.raceproof.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes images into a directory in the OCI image layout. */
public final class ImageLayout {
  public static final String ARCHITECTURE =
      System.getProperty("os.arch").replace("aarch64", "arm64");

  private final Path directory;
  private final Map<String, Blob> manifestsByTag = new LinkedHashMap<>();

  public record Blob(String digest, long size) {
    /** {@code extraFields} is empty, or starts with a comma. */
    String formatDescriptor(String type, String extraFields) {
      return "{\"mediaType\":\"application/vnd.oci.image.%s\",\"digest\":\"%s\",\"size\":%d%s}"
          .formatted(type, digest, size, extraFields);
    }
  }

  public ImageLayout(Path directory) throws IOException {
    this.directory = directory;
    Files.createDirectories(directory.resolve("blobs/sha256"));
    Files.writeString(directory.resolve("oci-layout"), "{\"imageLayoutVersion\":\"1.0.0\"}");
  }

  public Path getBlobFile(String digest) {
    return directory.resolve("blobs").resolve(digest.replace(':', '/'));
  }

  public Blob getManifest(String tag) {
    Blob manifest = manifestsByTag.get(tag);
    if (manifest == null) {
      throw new IllegalArgumentException("the layout has no tag " + tag);
    }
    return manifest;
  }

  public Blob addBlob(byte[] content) throws IOException {
    String digest;
    try {
      digest =
          "sha256:"
              + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
    Files.write(getBlobFile(digest), content);
    return new Blob(digest, content.length);
  }

  /**
   * {@code settings} is the JSON object that holds {@code Entrypoint}, {@code Env} and the like.
   */
  public Blob addImage(String architecture, String settings, List<Blob> layers) throws IOException {
    Blob configuration =
        addBlob(
            "{\"os\":\"linux\",\"architecture\":\"%s\",\"config\":%s}"
                .formatted(architecture, settings)
                .getBytes(UTF_8));
    return addBlob(
        "{\"schemaVersion\":2,\"config\":%s,\"layers\":[%s]}"
            .formatted(
                configuration.formatDescriptor("config.v1+json", ""),
                layers.stream()
                    .map(layer -> layer.formatDescriptor("layer.v1.tar", ""))
                    .collect(Collectors.joining(",")))
            .getBytes(UTF_8));
  }

  public Blob addIndex(List<Map.Entry<String, Blob>> imagesByArchitecture) throws IOException {
    return addBlob(
        formatIndex(
                imagesByArchitecture, ",\"platform\":{\"os\":\"linux\",\"architecture\":\"", "\"}")
            .getBytes(UTF_8));
  }

  /** Returns the digest of {@code manifest}. */
  public String setTag(String tag, Blob manifest) throws IOException {
    manifestsByTag.put(tag, manifest);
    Path file = Files.createTempFile(directory, "index", "");
    Files.writeString(
        file,
        formatIndex(
            List.copyOf(manifestsByTag.entrySet()),
            ",\"annotations\":{\"org.opencontainers.image.ref.name\":\"",
            "\"}"));
    Files.move(file, directory.resolve("index.json"), StandardCopyOption.ATOMIC_MOVE);
    return manifest.digest;
  }

  private static String formatIndex(
      List<Map.Entry<String, Blob>> entries, String keyPrefix, String keySuffix) {
    return entries.stream()
        .map(
            entry ->
                entry
                    .getValue()
                    .formatDescriptor("manifest.v1+json", keyPrefix + entry.getKey() + keySuffix))
        .collect(Collectors.joining(",", "{\"schemaVersion\":2,\"manifests\":[", "]}"));
  }
}
