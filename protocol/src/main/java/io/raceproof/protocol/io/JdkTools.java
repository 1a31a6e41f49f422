package io.raceproof.protocol.io;

import java.nio.file.Path;

/** Locates the programs of the JDK that runs this process, which may not be on PATH. */
public final class JdkTools {
  private JdkTools() {}

  /** Returns the path of the program {@code name}, such as {@code java} or {@code keytool}. */
  public static String getPath(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }
}
