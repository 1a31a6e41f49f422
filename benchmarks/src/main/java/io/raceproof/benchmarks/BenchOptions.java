package io.raceproof.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.protocol.json.Json;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options and the output format that all benchmarks share. */
public final class BenchOptions {
  @Option(names = "--seed", description = "Seed of the workload (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean json;

  public static void requirePositive(String optionName, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(optionName + " must be positive, but is " + value);
    }
  }

  public long getSeed() {
    return seed;
  }

  /** Prints the components of {@code result}, with names in snake case. */
  public void printResult(Record result) {
    JsonNode tree = Json.MAPPER.valueToTree(result);
    if (json) {
      System.out.println(tree);
      return;
    }
    for (Map.Entry<String, JsonNode> property : tree.properties()) {
      JsonNode value = property.getValue();
      System.out.println(property.getKey() + ":" + (value.isArray() ? "" : " " + value));
      if (value.isArray()) {
        value.forEach(element -> System.out.println("  " + element));
      }
    }
  }
}
