package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.sandbox.build.Container;
import io.raceproof.sandbox.build.ServiceBuild;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs catalog commands with the agent attached in replay mode. Stateless. */
final class ServiceLauncher {
  /** Every JVM reads this variable, so it also reaches one that a wrapper script starts. */
  private static final String OPTIONS_VARIABLE = "JAVA_TOOL_OPTIONS";

  private static final String CONTAINER_AGENT_JAR = "/.raceproof/raceproof-agent.jar";

  /** Options on the command line take precedence over these. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          // Selects the serial collector without conflicting with one that the command names.
          "-XX:+NeverActAsServerClassMachine",
          "-XX:MaxRAM=3g",
          "-XX:ReservedCodeCacheSize=96m",
          // Avoids the full collections that a growing metaspace triggers during start-up.
          "-XX:MetaspaceSize=256m",
          "-XX:TieredStopAtLevel=1",
          "-XX:CICompilerCount=1",
          "-XX:-UsePerfData",
          // Production has verified these classes.
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote",
          // Pool sizes decide which tasks can overlap, so they must not depend on the machine.
          "-XX:ActiveProcessorCount=8",
          // Registering these libraries' events initializes the flight recorder.
          "-Dio.lettuce.core.jfr=false",
          "-Dio.netty.jfr.enabled=false",
          // Native transports bypass the agent's redirection, and would reach nothing.
          "-Dio.netty.transport.noNative=true",
          "-Dio.grpc.netty.shaded.io.netty.transport.noNative=true");

  private final TestbedSettings settings;
  private final ClassSharing sharing;

  ServiceLauncher(TestbedSettings settings, ClassSharing sharing) {
    this.sharing = sharing;
    this.settings = settings;
  }

  ServiceProcess launchProcess(
      ServiceBuild build, Map<String, String> overrides, long processKey, int gatePort) {
    String service = build.service();
    ServiceEntry entry = ServiceSettings.overrideSettings(build.entry(), overrides);
    Container container = build.findContainer().orElse(null);
    entry = container == null ? entry : container.completeEntry(entry);
    String bindAddress = "127.77." + processKey / 250 % 250 + "." + (1 + processKey % 250);
    ProcessBuilder builder =
        new ProcessBuilder(entry.command())
            .directory(new File(entry.workingDirectory()))
            .redirectErrorStream(true);
    Map<String, String> environment = builder.environment();
    if (container != null) {
      environment.clear();
    }
    environment.put("RACEPROOF_SERVICE", service);
    environment.putAll(entry.env());
    environment.put(
        ReplayEnvironment.VARIABLE,
        new ReplayEnvironment(gatePort, processKey, bindAddress, settings.isolated()).format());
    environment.merge(
        OPTIONS_VARIABLE,
        buildJvmOptions(build, entry, processKey),
        (own, added) -> added + " " + own);
    try {
      if (container != null) {
        container.confineProcess(
            builder,
            settings.isolation(),
            Map.of(CONTAINER_AGENT_JAR, Path.of(settings.agentJar())),
            Path.of(settings.scratchDirectory()));
      }
      return new ServiceProcess(build, entry, overrides, bindAddress, builder.start());
    } catch (IOException e) {
      throw new SandboxException(
          "service " + service + " did not start in the sandbox: " + e.getMessage(),
          "check `services." + service + ".command` and its working directory");
    }
  }

  private String buildJvmOptions(ServiceBuild build, ServiceEntry entry, long processKey) {
    List<String> options = new ArrayList<>(JVM_OPTIONS);
    boolean onHost = build.image() == null;
    if (onHost) {
      sharing
          .listJvmOptions(build.service(), processKey)
          .forEach(option -> options.add(quoteOption(option)));
    }
    options.add(quoteOption("-javaagent:" + (onHost ? settings.agentJar() : CONTAINER_AGENT_JAR)));
    // The sandbox's user id may differ from the one that owns the home directory.
    String home = (onHost ? System.getenv() : entry.env()).getOrDefault("HOME", "/tmp");
    options.add(quoteOption("-Duser.home=" + home));
    return String.join(" ", options);
  }

  private static String quoteOption(String option) {
    return '"' + option + '"';
  }
}
