package io.raceproof.system.library;

import com.example.redisson.RedissonScenarios;
import java.util.List;

class RedissonReplayIT extends ScenarioContract {
  RedissonReplayIT() {
    super(RedissonScenarios.BUGS, RedissonScenarios.TWINS);
  }

  @Override
  protected List<Object> listArguments() {
    return List.of("-cp", CLASS_PATH, RedissonScenarios.class.getName(), redisPort, servicePort);
  }
}
