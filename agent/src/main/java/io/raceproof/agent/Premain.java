package io.raceproof.agent;

import java.io.File;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The {@code -javaagent} entry point. It references no other agent class until the jar is on the
 * bootstrap class path, and never stops the service from starting.
 */
public final class Premain {
  private static boolean started;

  private Premain() {}

  /** Does nothing the second time, as when both the command and the environment name the agent. */
  public static void premain(@Nullable String arguments, Instrumentation instrumentation) {
    if (started) {
      return;
    }
    started = true;
    try {
      JarFile agentJar = new JarFile(findAgentJar(), false);
      if (Premain.class.getClassLoader() != null) {
        // The manifest's Boot-Class-Path does not match a renamed jar.
        instrumentation.appendToBootstrapClassLoaderSearch(agentJar);
      }
      Class.forName("io.raceproof.agent.AgentInstaller", true, null)
          .getMethod("install", Instrumentation.class, JarFile.class)
          .invoke(null, instrumentation, agentJar);
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError failure) {
      Throwable cause = failure instanceof InvocationTargetException ? failure.getCause() : failure;
      System.err.println("raceproof-agent: not recording: " + cause);
    }
  }

  private static File findAgentJar() {
    String location = ClassLoader.getSystemResource("io/raceproof/agent/Premain.class").getPath();
    return new File(URI.create(location.substring(0, location.lastIndexOf("!/"))));
  }
}
