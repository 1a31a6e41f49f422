package io.raceproof.images;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An image's configuration blob. */
record ImageConfiguration(JsonNode root) {
  static ImageConfiguration read(Path file) throws IOException {
    try {
      return new ImageConfiguration(Json.MAPPER.readTree(file.toFile()));
    } catch (JsonProcessingException e) {
      throw ImageException.ofInvalidContent("its configuration is not valid JSON");
    }
  }

  void requireCurrentPlatform() throws ImageException {
    Manifest.Platform platform =
        new Manifest.Platform(root.path("os").asText(), root.path("architecture").asText());
    if (!platform.equals(Manifest.Platform.CURRENT)) {
      throw Manifest.createPlatformError(List.of(platform));
    }
  }

  UnpackedImage toImage(String digest, Path directory) {
    Map<String, String> env = new HashMap<>();
    for (String assignment : listTexts("Env")) {
      String[] parts = assignment.split("=", 2);
      if (parts.length == 2) {
        env.put(parts[0], parts[1]);
      }
    }
    String workingDirectory = root.path("config").path("WorkingDir").asText("");
    return new UnpackedImage(
        digest,
        directory.toString(),
        listTexts("Entrypoint"),
        listTexts("Cmd"),
        env,
        workingDirectory.startsWith("/") ? workingDirectory : "/" + workingDirectory);
  }

  private List<String> listTexts(String field) {
    return root.path("config").path(field).valueStream().map(JsonNode::asText).toList();
  }
}
