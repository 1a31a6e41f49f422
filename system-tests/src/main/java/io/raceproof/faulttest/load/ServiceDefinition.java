package io.raceproof.faulttest.load;

import com.example.accounts.AccountService;
import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.protocol.io.JdkTools;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * How to start a real service, under the agent or in a sandbox.
 *
 * @param firstPort the port of its instance 0
 * @param arguments those that follow the listening port and Redis's port
 */
public record ServiceDefinition(
    String name, Class<?> mainClass, int firstPort, List<String> arguments) {
  /** The test has its own network namespace, so fixed ports are free. */
  public static final ServiceDefinition ACCOUNTS =
      new ServiceDefinition("accounts", AccountService.class, 8080, List.of());

  /** The name of each service of a checkout is this prefix and its index. */
  public static final String CHECKOUT_PREFIX = "checkout";

  static final int REDIS_PORT = 6379;

  /** The jars of the services, of Jedis and of its dependencies. */
  private static final Pattern SERVICE_JAR =
      Pattern.compile(
          "(system-tests|redis\\.clients|commons-pool2|gson|org\\.json|slf4j-api|slf4j-simple)[^/]*$");

  public String formatInstanceId(int instanceIndex) {
    return name + "-" + instanceIndex;
  }

  Map<String, Object> buildCatalogEntry() {
    return Map.of("command", buildProcess(firstPort, List.of()).command(), "port", firstPort);
  }

  ProcessBuilder buildProcess(int port, List<String> jvmOptions) {
    return Commands.buildProcess(
        JdkTools.getPath("java"),
        "-Xmx128m",
        "-XX:-UsePerfData",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        jvmOptions,
        "-cp",
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(SERVICE_JAR.asPredicate())
            .collect(Collectors.joining(File.pathSeparator)),
        mainClass.getName(),
        port,
        REDIS_PORT,
        arguments);
  }
}
