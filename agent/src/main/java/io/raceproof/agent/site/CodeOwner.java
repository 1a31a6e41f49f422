package io.raceproof.agent.site;

/** Whose code a class is, judged by its name alone. */
public enum CodeOwner {
  APPLICATION,
  /** A framework that runs application code, so that its tasks are the application's. */
  FRAMEWORK,
  /** The JDK, an agent, or a library whose threads and tasks do only its own work. */
  INFRASTRUCTURE;

  private static final String[] INFRASTRUCTURE_PREFIXES =
      splitPrefixes(
          """
          java. javax. jakarta. jdk. sun. com.sun. io.raceproof. io.opentelemetry.javaagent.
          io.opentelemetry.sdk. io.opentelemetry.exporter. net.bytebuddy. org.objectweb. io.netty.
          io.lettuce. redis.clients. org.redisson. org.apache. org.eclipse. io.undertow. org.xnio.
          okhttp3. okio. com.zaxxer. org.postgresql. com.mysql. org.mariadb. org.h2. com.rabbitmq.
          io.grpc. ch.qos. org.slf4j. org.jboss. io.micrometer. io.prometheus. org.HdrHistogram.
          org.LatencyUtils. com.fasterxml. tools.jackson. org.yaml. com.github.luben.
          com.github.benmanes. com.alibaba.druid. datadog. com.newrelic. org.jacoco. com.intellij.
          reactor.core.publisher.MonoCompletionStage$MonoCompletionStageSubscription
          com.mongodb. org.bson. org.json. zipkin2.
          kotlinx.coroutines.internal. kotlinx.coroutines.scheduling. kotlinx.coroutines.DefaultExecutor
          kotlinx.coroutines.CancellableContinuationImpl kotlinx.coroutines.ResumeUndispatchedRunnable
          kotlinx.coroutines.TimeoutCoroutine
          """);
  private static final String[] FRAMEWORK_PREFIXES =
      splitPrefixes(
          """
          org.springframework. org.hibernate. org.mybatis. com.baomidou. org.jooq. org.jdbi.
          org.aspectj. org.glassfish. com.google. kotlin. kotlinx. scala. groovy. org.codehaus.
          reactor. io.reactivex. feign. retrofit2. io.github.resilience4j. dev.failsafe. com.netflix.
          io.javalin. io.dropwizard. io.micronaut. io.quarkus. io.vertx. io.opentelemetry. brave.
          io.jsonwebtoken. com.auth0. com.nimbusds. org.joda.
          """);
  private static final String[] GENERATED_MARKERS = {
    "$$", "$Proxy", "$HibernateProxy", "$ByteBuddy$"
  };
  private static final ClassValue<CodeOwner> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected CodeOwner computeValue(Class<?> type) {
          return classifyName(type.getName());
        }
      };

  public static CodeOwner classify(Class<?> type) {
    return BY_CLASS.get(type);
  }

  public static CodeOwner classifyName(String className) {
    if (hasPrefix(className, INFRASTRUCTURE_PREFIXES)) {
      return INFRASTRUCTURE;
    }
    return hasPrefix(className, FRAMEWORK_PREFIXES) ? FRAMEWORK : APPLICATION;
  }

  /** Whether the class is application code with the same name in every process of a build. */
  public static boolean isStableApplicationClass(String className) {
    for (String marker : GENERATED_MARKERS) {
      if (className.contains(marker)) {
        return false;
      }
    }
    return classifyName(className) == APPLICATION;
  }

  public static boolean hasPrefix(String className, String[] prefixes) {
    for (String prefix : prefixes) {
      if (className.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static String[] splitPrefixes(String text) {
    return text.strip().replace('\n', ' ').split(" ", -1);
  }
}
