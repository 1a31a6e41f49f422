package io.raceproof.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.jdk.HttpSafetyApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each expected result is that of {@link HttpSafetyApp} without the agent. */
class HttpSafetyIT {
  private static InstrumentedJvm jvm;

  @BeforeAll
  static void startApp() throws IOException {
    jvm = InstrumentedJvm.start(HttpSafetyApp.class);
  }

  @AfterAll
  static void stopApp() throws IOException {
    jvm.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "redirect        | document[v7]",
        "apache-4        | 0 true",
        "apache-5        | 0 true",
        "body-timeout    | timed out",
        "module          | body",
        "early-rejection | ended",
        "gateway         | true false",
        "long-chain      | true",
        "ajp             | [4, 5, 4, 5]"
      })
  void serviceObservesTheSameAsWithoutTheAgent(String name, String expected) {
    assertThat(jvm.waitForLine(name + ": ")).as(jvm::getOutput).isEqualTo(expected);
    assertThat(jvm.getOutput()).doesNotContain("raceproof-agent:");
  }
}
