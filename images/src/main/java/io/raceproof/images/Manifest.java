package io.raceproof.images;

import com.google.cloud.tools.jib.api.ImageReference;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An image manifest, or an index of {@code manifests}, in the OCI or the Docker format. */
record Manifest(@Nullable Descriptor config, List<Descriptor> layers, List<Descriptor> manifests) {
  static final int MAX_JSON_BYTES = 8 << 20;

  Manifest {
    layers = Objects.requireNonNullElse(layers, List.of());
    manifests = Objects.requireNonNullElse(manifests, List.of());
  }

  record Descriptor(
      String digest, long size, @Nullable Platform platform, Map<String, String> annotations) {
    Descriptor {
      annotations = Objects.requireNonNullElse(annotations, Map.of());
    }
  }

  record Platform(String os, String architecture) {
    static final Platform CURRENT =
        new Platform("linux", System.getProperty("os.arch").replace("aarch64", "arm64"));

    @Override
    public String toString() {
      return os + "/" + architecture;
    }
  }

  /** Every digest of the result is safe to use as a file name or in a URL. */
  static Manifest decode(byte[] json) throws ImageException {
    Manifest manifest;
    try {
      manifest = Json.MAPPER.readValue(json, Manifest.class);
    } catch (IOException e) {
      throw ImageException.ofInvalidContent("its manifest is not valid JSON");
    }
    if (manifest == null
        || !Stream.of(
                Stream.ofNullable(manifest.config),
                manifest.layers.stream(),
                manifest.manifests.stream())
            .flatMap(descriptors -> descriptors)
            .allMatch(Manifest::isValid)) {
      throw ImageException.ofInvalidContent("its manifest has a digest that is not SHA-256");
    }
    return manifest;
  }

  private static boolean isValid(@Nullable Descriptor descriptor) {
    return descriptor != null && ImageReference.isValidDigest(String.valueOf(descriptor.digest));
  }

  /** Returns the entry of this index for this machine. */
  Descriptor selectPlatform() throws ImageException {
    if (manifests.isEmpty()) {
      throw ImageException.ofInvalidContent("its manifest is not in the OCI or Docker v2 format");
    }
    return manifests.stream()
        .filter(entry -> entry.platform == null || entry.platform.equals(Platform.CURRENT))
        .findFirst()
        .orElseThrow(
            () -> createPlatformError(manifests.stream().map(Descriptor::platform).toList()));
  }

  static ImageException createPlatformError(List<Platform> platforms) {
    return new ImageException(
        "it is built for " + platforms + ", and this worker is " + Platform.CURRENT,
        "run the workers on the services' architecture");
  }
}
