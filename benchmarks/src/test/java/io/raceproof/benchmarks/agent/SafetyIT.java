package io.raceproof.benchmarks.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SafetyIT {
  @Test
  void agentChangesNoResultAndKeepsItsBudget() {
    int groupCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);

    assertThat(new CommandLine(new SafetyCommand()).execute("--quick", "--groups=" + groupCount))
        .isZero();
  }
}
