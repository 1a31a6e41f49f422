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
              "org.postgresql.jdbc",
              "org.postgresql.xa.",
              "org.postgresql.hostchooser.GlobalHostStatusTracker",
              "org.postgresql.core.v3.AuthenticationPluginManager",
              "org.postgresql.core.v3.QueryExecutorImpl",
              "org.mariadb.jdbc.",
              "com.mysql.cj.jdbc.",
              "com.mysql.jdbc."),
          Hook.forBootstrap(
              "jdk-concurrent",
              ROOT + "concurrent",
              "java.util.concurrent.",
              "java.util.Timer",
              "java.lang.ApplicationShutdownHooks",
              "java.lang.Thread",
              "java.lang.VirtualThread"),
          Hook.forBootstrap(
              "redis-consumer",
              ROOT + "redis",
              "java.util.concurrent.CompletableFuture",
              "javax.net.ssl.SSLContext"),
          Hook.forLibrary(
              "kafka",
              ROOT + "kafka",
              "org.apache.kafka.clients.",
              "org.apache.kafka.common.header.internals.RecordHeaders",
              "org.apache.kafka.common.utils.",
              "org.springframework.kafka.listener.KafkaMessageListenerContainer"),
          Hook.forLibrary(
              "rabbitmq",
              ROOT + "rabbitmq",
              "com.rabbitmq.client.impl.",
              "org.springframework.amqp.rabbit.listener.BlockingQueueConsumer"),
          Hook.forLibrary(
              "mongodb",
              ROOT + "mongodb",
              "com.mongodb.internal.connection.InternalStreamConnection",
              "com.mongodb.connection.ClusterSettings",
              "com.mongodb.MongoClientSettings",
              "com.mongodb.ReadConcern",
              "com.mongodb.WriteConcern",
              "org.bson.types.ObjectId"),
          Hook.forLibrary("jedis", ROOT + "jedis", "redis.clients.jedis."),
          Hook.forLibrary("redisson", ROOT + "redisson", "org.redisson."),
          Hook.forLibrary(
              "lettuce",
              ROOT + "lettuce",
              "io.lettuce.core.protocol.",
              "io.lettuce.core.pubsub.",
              "io.lettuce.core.cluster.",
              "io.lettuce.core.master"),
          Hook.forLibrary(
              "jdk-http-server",
              ROOT + "jdkserver",
              "sun.net.httpserver.",
              "com.sun.net.httpserver."),
          Hook.forBootstrap(
              "jdk-url-connection", ROOT + "urlconnection", "sun.net.www.protocol.http"),
          Hook.forBootstrap(
              "http-streams",
              ROOT + "stream",
              "sun.net.www.protocol.http.",
              "sun.net.www.http.",
              "org.apache.http.",
              "org.apache.hc."),
          Hook.forLibrary(
              "tomcat", ROOT + "tomcat", "org.apache.coyote.", "org.apache.catalina.connector."),
          Hook.forLibrary("undertow", ROOT + "undertow", "io.undertow.server."),
          Hook.forLibrary("jetty", ROOT + "jetty", "org.eclipse.jetty."),
          Hook.forBootstrap("jetty-9", ROOT + "jetty9", "org.eclipse.jetty.server."),
          Hook.forBootstrap(
              "servlet",
              ROOT + "servlet",
              "org.apache.catalina.",
              "org.eclipse.jetty.",
              "io.undertow.servlet.spec."),
          Hook.forLibrary(
              "apache-httpclient-4",
              ROOT + "apachehttp4",
              "org.apache.http.impl.client.",
              "org.apache.http.protocol.HttpRequestExecutor"),
          Hook.forLibrary(
              "apache-httpclient-5",
              ROOT + "apachehttp5",
              "org.apache.hc.client5.",
              "org.apache.hc.core5.http.impl.io.HttpRequestExecutor"),
          Hook.forBootstrap(
              "protobuf", ROOT + "protobuf", "com.google.protobuf.Descriptors$FileDescriptor"),
          Hook.forLibrary("grpc", ROOT + "grpc", "io.grpc.internal.", "io.grpc.Deadline"),
          Hook.forBootstrap(
              "guava", ROOT + "guava", "com.google.common.util.concurrent.AbstractFuture"),
          Hook.forBootstrap(
              "spring-password", ROOT + "password", "org.springframework.security.crypto."),
          Hook.forBootstrap(
              "spring-load-balancer",
              ROOT + "loadbalancer",
              "org.springframework.cloud.loadbalancer.core.",
              "com.netflix.loadbalancer.BaseLoadBalancer"),
          Hook.forLibrary(
              "reactor-netty",
              ROOT + "reactornetty",
              "reactor.netty.http.client.HttpClientConnect"),
          Hook.forLibrary(
              "reactor-netty-server",
              ROOT + "reactorserver",
              "reactor.netty.http.server.HttpServerOperations"),
          Hook.forBootstrap(
              "reactor",
              ROOT + "reactor",
              "reactor.core.Fuseable",
              "reactor.core.publisher.",
              "reactor.core.scheduler.Schedulers",
              "io.lettuce.core.RedisPublisher",
              "org.springframework.web.reactive."),
          Hook.forLibrary(
              "kotlin-coroutines",
              ROOT + "coroutines",
              "kotlin.coroutines.jvm.internal.BaseContinuationImpl",
              "kotlinx.coroutines."),
          Hook.forLibrary("okhttp", ROOT + "okhttp", "okhttp3."),
          Hook.forBootstrap(
              "jdk-startup", ROOT + "startup", "sun.nio.ch.Net", "jdk.internal.loader.BootLoader"),
          Hook.forBootstrap(
              "jdk-sockets",
              ROOT + "socket",
              "io.netty.channel.",
              "io.grpc.netty.shaded.io.netty.channel.",
              "sun.nio.ch.FileChannelImpl",
              "sun.nio.ch.NioSocketImpl",
              "sun.nio.ch.SocketChannelImpl",
              "sun.nio.ch.ServerSocketChannelImpl"),
          Hook.forBootstrap("netty-executor", ROOT + "netty", "io.netty.util.concurrent."),
          Hook.forBootstrap("okio", ROOT + "okio", "okio."),
          Hook.forLibrary("jdk-http-client", ROOT + "jdkclient", "jdk.internal.net.http."));

  /** For record mode. It matches relocated classes and any JDBC driver, so it has no prefix. */
  public static final Hook COVERAGE = Hook.forBootstrap("coverage", ROOT + "unsupported", "");

  private Hooks() {}
}
