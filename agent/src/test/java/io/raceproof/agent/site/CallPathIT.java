package io.raceproof.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.SharedDaoApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallPathIT {
  @TempDir Path directory;

  @Test
  void callPathsGiveTheSitesThatBacktracesGive() throws Exception {
    try (RedisProcess redis = new RedisProcess(directory)) {
      Map<String, Set<Site>> expected = recordSitesByKey(redis, false);

      assertThat(expected.values())
          .hasSize(6)
          .doesNotHaveDuplicates()
          .allMatch(sites -> sites.size() == 1);
      assertThat(recordSitesByKey(redis, true)).isEqualTo(expected);
    }
  }

  @Test
  void methodKeepsItsSiteWhileItsClassIsRetransformed() throws Exception {
    try (RedisProcess redis = new RedisProcess(directory);
        HttpApp app = startApp(redis, true)) {
      app.waitForEvent(app.post("/read", "slow 3000"), EventKind.ENTRY, "/read");
      app.getJvm().waitForLine("redefined name=" + SharedDaoApp.class.getName());

      assertThat(
              app.getJvm().getEvents().stream()
                  .filter(event -> event.kind() == EventKind.COMMAND)
                  .map(Event::site)
                  .distinct())
          .hasSize(1);
    }
  }

  private static HttpApp startApp(RedisProcess redis, boolean callPaths) throws Exception {
    return new HttpApp(
        new InstrumentedJvm(
            List.of(
                "-Draceproof.call.paths=" + callPaths,
                "-Xlog:redefine+class+load::none",
                "-cp",
                System.getProperty("java.class.path"),
                SharedDaoApp.class.getName(),
                redis.getUri())));
  }

  /** The rare callers run for the first time when the frequent ones' sites are predicted. */
  private static Map<String, Set<Site>> recordSitesByKey(RedisProcess redis, boolean callPaths)
      throws Exception {
    try (HttpApp app = startApp(redis, callPaths)) {
      app.post("/read", "direct 1100");
      app.post("/read", "recovering 1100");
      if (callPaths) {
        app.getJvm().waitForLine("redefined name=" + SharedDaoApp.class.getName());
      }
      for (String request : List.of("direct 300", "recovering 300", "branch 3", "lambda 3")) {
        app.post("/read", request);
      }
      HttpApp.Exchange last = app.post("/read", "decorated 3");
      assertThat(last.response().headers().firstValue("X-Parameter"))
          .as("a parameter name, which Spring needs, after retransformation")
          .contains("delegate");
      app.waitForEvent(last, EventKind.ENTRY, "/read");
      return app.getJvm().getEvents().stream()
          .filter(event -> event.kind() == EventKind.COMMAND)
          .collect(
              Collectors.groupingBy(
                  event -> event.accesses().get(0).resource().key(),
                  Collectors.mapping(Event::site, Collectors.toSet())));
    }
  }
}
