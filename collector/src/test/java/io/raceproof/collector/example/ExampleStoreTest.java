package io.raceproof.collector.example;

import static io.raceproof.testsupport.JsonAssertions.assertContains;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.json.CompressedJson;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleStoreTest {
  /** Release 79ac6e69 wrote these files. Never regenerate them to make this test pass. */
  @ParameterizedTest
  @ValueSource(
      strings = {"00f61754731f556a", "788e6d122dec4378", "81bd64039421e6bd", "f3640f86e86df402"})
  void version1FileOpensWhole(String traceId, @TempDir Path directory) throws IOException {
    Path file = directory.resolve(traceId + ".example");
    try (InputStream input =
        getClass().getResourceAsStream("/version-1-examples/" + file.getFileName())) {
      Files.copy(input, file);
    }
    Object stored = CompressedJson.decodeValue(Files.readAllBytes(file), Object.class);

    ExampleStore store = new ExampleStore(directory, 1 << 20, InstantSource.system());
    store.loadFiles();

    List<ExampleSource.Example> examples = store.listStoredExamples();
    assertThat(examples).isNotEmpty();
    Map<String, Object> opened =
        Map.of(
            "format_version",
            1,
            "examples",
            examples,
            "traces",
            store.readTraces(examples.get(0).traceId()));
    assertContains(Json.decodeValue(Json.encodeValue(opened), Object.class), stored);
  }
}
