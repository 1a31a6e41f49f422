package io.raceproof.agent.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.jdk.MailboxApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleMailboxIT {
  @ParameterizedTest
  @ValueSource(strings = {"queue", "publisher"})
  void idleMailboxRetainsNoTableOfTasks(String kind) throws IOException {
    try (InstrumentedJvm jvm =
        new InstrumentedJvm(
            List.of(
                "-XX:MarkSweepDeadRatio=0",
                "-cp",
                System.getProperty("java.class.path"),
                MailboxApp.class.getName(),
                kind))) {
      assertThat(Long.parseLong(jvm.waitForLine("bytes "))).isLessThan(200);
    }
  }
}
