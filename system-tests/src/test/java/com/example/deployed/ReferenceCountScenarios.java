package com.example.deployed;

import com.example.scenario.ScenarioServer;
import java.io.IOException;
import redis.clients.jedis.Jedis;

/**
 * A file is deleted at reference count 0 while another request attaches it. Arguments: the ports of
 * the service and of Redis.
 */
public final class ReferenceCountScenarios {
  private static final long OVERLAP_MILLIS = 15_000;

  private ReferenceCountScenarios() {}

  public static void main(String[] arguments) throws IOException {
    ScenarioServer.startServer(
        Integer.parseInt(arguments[0]),
        (scenario, key) -> {
          String id = key.split(":", -1)[1];
          try (Jedis redis = new Jedis("127.0.0.1", Integer.parseInt(arguments[1]))) {
            if (scenario.equals("attach")) {
              redis.incr("references:" + id);
              redis.setnx("file:" + id, "7");
            } else if (redis.decr("references:" + id) == 0) {
              Thread.sleep(OVERLAP_MILLIS);
              redis.del("file:" + id);
            }
          }
        });
  }
}
