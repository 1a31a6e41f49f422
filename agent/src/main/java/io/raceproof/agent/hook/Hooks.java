package io.raceproof.agent.hook;

import io.raceproof.agent.weave.Hook;
import java.util.List;

/** The registry of hooks: one package per library. */
public final class Hooks {
  private static final String ROOT = "io.raceproof.agent.hook.";

  public static final List<Hook> ALL =
      List.of(
          Hook.forLibrary(
              "jdbc",
              ROOT + "jdbc",
              "org.postgresql.Driver",
              "org.mariadb.jdbc.Driver",
              "org.mariadb.jdbc.NonRegisteringDriver",
              "org.mariadb.jdbc.MariaDb",
              "com.mysql.cj.jdbc.NonRegisteringDriver"),
          Hook.forBootstrap(
              "jdk-concurrent",
              ROOT + "concurrent",
              "java.util.concurrent.",
              "java.util.Timer",
              "java.lang.Thread",
              "java.lang.VirtualThread"),
          Hook.forBootstrap(
              "redis-consumer", ROOT + "redis", "java.util.concurrent.CompletableFuture"),
          Hook.forLibrary("jedis", ROOT + "jedis", "redis.clients.jedis."),
          Hook.forLibrary("lettuce", ROOT + "lettuce", "io.lettuce.core.protocol."),
          Hook.forLibrary(
              "jdk-http-server",
              ROOT + "jdkserver",
              "sun.net.httpserver.",
              "com.sun.net.httpserver."),
          Hook.forLibrary("jdk-http-client", ROOT + "jdkclient", "jdk.internal.net.http."));

  private Hooks() {}
}
