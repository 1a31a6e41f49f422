package io.raceproof.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sample of {@code corpus/verify --vary}, without the variations that wait for the logs. */
class CorpusVariationIT {
  private static final long TIMEOUT_MINUTES = 10;

  @TempDir Path directory;

  @Test
  void compensatedSaleAndDivergedCopyKeepTheirVerdicts() throws Exception {
    JsonNode score = verifyFlows("flashsale,listing");

    assertThat(score.required("drained").asBoolean()).isTrue();
    assertThat(score.required("falsely_reported_flows")).isEmpty();
    assertThat(score.required("cleared").asInt()).isZero();
    // Only a bug whose requests never overlapped may fail its audit, or be missed.
    assertThat(score.required("audit_failures"))
        .allMatch(flow -> flow.required("label").asText().equals("BUG"))
        .allMatch(flow -> flow.required("errors").isEmpty());
    assertThat(score.required("missed_flows"))
        .allMatch(flow -> flow.required("violationCount").asInt() == 0);
    assertThat(directory.resolve("data/cluster/sandbox-1.log"))
        .content()
        .containsPattern("_ORDER of .* with [56] processes");

    // Production's timing decides whether a proof is witnessed, but not whether it holds.
    List<JsonNode> assessments =
        new ObjectMapper()
            .readTree(directory.resolve("data/findings.json").toFile())
            .valueStream()
            .filter(
                finding -> finding.required("state").asText().matches(ServiceFixture.REPRODUCED))
            .filter(finding -> !finding.at("/resources/0").asText().startsWith("flashsale"))
            .map(finding -> finding.required("assessment"))
            .toList();
    assertThat(assessments)
        .hasSizeGreaterThanOrEqualTo(score.required("reproduced").asInt())
        .allSatisfy(
            assessment -> {
              assertThat(assessment.required("proofs")).isNotEmpty();
              assertThat(assessment.required("outcome_key").toString())
                  .contains("listing:search:*");
            });
  }

  private JsonNode verifyFlows(String names) throws Exception {
    Path output = directory.resolve("score.json");
    try (PortRange shopPorts = PortRange.reserveRange();
        PortRange clusterPorts = PortRange.reserveRange()) {
      ProcessBuilder builder =
          new ProcessBuilder(
                  System.getProperty("raceproof.root") + "/corpus/verify",
                  "--set=1",
                  "--flows=" + names,
                  "--vary=pass-through,hop,request-ids,word-ids",
                  "--trials=1",
                  "--collectors=1",
                  "--drain-timeout=420",
                  "--json",
                  "--keep-data=" + directory.resolve("data"),
                  "--base-port=" + shopPorts.getBasePort(),
                  "--cluster-port=" + clusterPorts.getBasePort())
              .redirectOutput(output.toFile())
              .redirectError(ProcessBuilder.Redirect.INHERIT);
      builder.environment().put("RACEPROOF_SKIP_BUILD", "1");
      builder.environment().put("RACEPROOF_SANDBOX_LOG", "jobs");
      Process process = builder.start();
      try {
        assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)).isTrue();
      } finally {
        process.destroy();
        process.waitFor();
      }
    }
    return new ObjectMapper().readTree(output.toFile());
  }
}
