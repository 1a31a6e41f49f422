package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.TwoRedissonsApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.event.EventKind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsupportedRedissonIT {
  @Test
  void reportsTheVersionAndLeavesTheApplicationWorking(@TempDir Path directory) throws IOException {
    try (RedisProcess redis = new RedisProcess(directory);
        InstrumentedJvm jvm =
            new InstrumentedJvm(RedissonIT.listArguments("3.10.7", redis.getPort()))) {
      assertThat(jvm.waitForExit()).isEmpty();
      assertThat(jvm.getUnwatched().toString()).contains("redisson", "unsupported version");
    }
  }

  @Test
  void versionInAnotherClassLoaderLeavesTheSupportedOneRecorded(@TempDir Path directory)
      throws IOException {
    try (RedisProcess redis = new RedisProcess(directory);
        InstrumentedJvm jvm =
            InstrumentedJvm.start(
                TwoRedissonsApp.class,
                String.valueOf(redis.getPort()),
                RedisProcess.PASSWORD,
                RedisClientContract.buildClassPath("redisson", "3.10.7"))) {
      assertThat(jvm.waitForExit()).anyMatch(event -> event.kind() == EventKind.COMMAND);
      assertThat(jvm.getUnwatched().toString()).contains("redisson", "unsupported version");
    }
  }
}
