package io.raceproof.agent.hook.unsupported;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import org.jspecify.annotations.Nullable;

/** Counts the operations of libraries that have no hook, so that they show as unwatched. */
final class UnsupportedAdvice {
  private UnsupportedAdvice() {}

  @After(
      type = {
        "oracle.jdbc.driver.OracleDriver",
        "com.microsoft.sqlserver.jdbc.SQLServerDriver",
        "org.h2.Driver",
        "org.sqlite.JDBC"
      },
      method = "connect(Ljava/lang/String;Ljava/util/Properties;)",
      optional = true)
  static void countJdbcConnection(@This Object driver, @Return @Nullable Object connection) {
    if (connection != null) {
      AgentRuntime.getBackend()
          .countUnwatched("jdbc", "connection of " + driver.getClass().getName());
    }
  }

  @Before(
      type = {
        "io.r2dbc.postgresql.PostgresqlConnectionFactory",
        "org.mariadb.r2dbc.MariadbConnectionFactory",
        "io.asyncer.r2dbc.mysql.MySqlConnectionFactory",
        "io.r2dbc.mssql.MssqlConnectionFactory",
        "io.r2dbc.h2.H2ConnectionFactory"
      },
      method = "create()",
      optional = true)
  static void countR2dbcConnection(@This Object factory) {
    AgentRuntime.getBackend()
        .countUnwatched("r2dbc", "connection of " + factory.getClass().getName());
  }

  @Before(
      type = "org.apache.kafka.clients.consumer.KafkaShareConsumer",
      method = "poll",
      optional = true)
  static void countShareConsumerPoll() {
    AgentRuntime.getBackend().countUnwatched("kafka-share-consumer", "poll");
  }

  @Before(
      type = "com.rabbitmq.stream.impl.StreamEnvironmentBuilder",
      method = "build",
      optional = true)
  static void countStreamEnvironment() {
    AgentRuntime.getBackend().countUnwatched("rabbitmq-stream", "environment");
  }

  @Before(
      type = "com.rabbitmq.client.amqp.impl.AmqpConnectionBuilder",
      method = "build",
      optional = true)
  static void countAmqpConnection() {
    AgentRuntime.getBackend().countUnwatched("rabbitmq-amqp-1.0", "connection");
  }

  @Before(type = "io.undertow.server.HttpServerExchange", method = "endExchange", optional = true)
  static void countUndertowRequest() {
    AgentRuntime.getBackend().countUnwatched("undertow", "request");
  }

  @Before(
      type = "org.springframework.web.reactive.DispatcherHandler",
      method = "handle",
      optional = true)
  static void countWebFluxRequest() {
    AgentRuntime.getBackend().countUnwatched("spring-webflux", "request");
  }

  @Before(
      type = "org.apache.hc.client5.http.impl.async.InternalAbstractHttpAsyncClient",
      method = "doExecute",
      optional = true)
  static void countApacheAsyncCall() {
    AgentRuntime.getBackend().countUnwatched("apache-httpclient-5", "asynchronous call");
  }

  @Before(
      type = "org.eclipse.jetty.client.HttpClient",
      method = "newRequest(Ljava/net/URI;)",
      optional = true)
  static void countJettyCall() {
    AgentRuntime.getBackend().countUnwatched("jetty-client", "call");
  }
}
