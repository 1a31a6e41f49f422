package io.raceproof.system.library;

import com.example.broker.RedisScenarios;
import java.util.List;
import java.util.Set;

class RedisReplayIT extends ScenarioContract {
  RedisReplayIT() {
    super(RedisScenarios.BUGS, RedisScenarios.TWINS);
  }

  @Override
  Set<String> getBugsWithOneCause() {
    return Set.of("job", "jedis", "lettuce");
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, RedisScenarios.class.getName(), redisPort, servicePort);
  }
}
