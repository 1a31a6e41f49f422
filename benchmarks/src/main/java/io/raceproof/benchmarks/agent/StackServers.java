package io.raceproof.benchmarks.agent;

import com.example.bench.Stack;
import io.raceproof.benchmarks.JavaProcesses;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.mongodb.server.MongoServer;
import io.raceproof.system.LocalServers;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;

/** Starts the database or broker of a stack. */
final class StackServers {
  private StackServers() {}

  /**
   * Returns the address of the server, which ends with {@code processes}. It may use three ports
   * from {@code port}.
   */
  static String startServer(Stack stack, JavaProcesses processes, int port) throws IOException {
    if (stack == Stack.POSTGRESQL || stack == Stack.MARIADB) {
      StoreSet stores = new StoreSet(new StoreEnvironment(processes.getDirectory(), Map.of()));
      processes.addCleanup(stores);
      return LocalServers.startDatabase(stores, stack.name().toLowerCase(Locale.ROOT));
    }
    if (stack == Stack.MONGODB) {
      MongoServer server = new MongoServer(processes.getDirectory());
      processes.addCleanup(server);
      return "mongodb://127.0.0.1:" + server.getPort();
    }
    if (stack == Stack.KAFKA) {
      processes.startCommand(
          "kafka", LocalServers.buildKafkaCommand(processes.getDirectory(), port, 2));
      processes.waitUntilReady(() -> ServerProcess.isListening(port));
    } else if (stack == Stack.RABBITMQ) {
      processes.startCommand(
          "epmd", LocalServers.buildStoreCommand("epmd", LocalServers.getEpmdPort(port)));
      processes.waitUntilReady(() -> ServerProcess.isListening(LocalServers.getEpmdPort(port)));
      Process script =
          processes.startCommand(
              "rabbitmq", LocalServers.buildRabbitCommand(processes.getDirectory(), port));
      processes.addCleanup(() -> script.descendants().forEach(ProcessHandle::destroyForcibly));
      processes.waitUntilReady(() -> ServerProcess.isListening(port));
    }
    return "127.0.0.1:" + port;
  }
}
