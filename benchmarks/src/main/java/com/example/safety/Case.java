package com.example.safety;

import java.util.List;
import java.util.stream.Stream;

/**
 * A workload that runs inside one request.
 *
 * @param size the amount of work, or 1 if the case does not scale
 * @param minCommandCount the store commands that a healthy collector must receive
 */
public record Case(String name, int size, int minCommandCount, Body body) {
  Case(String name, int size, Body body) {
    this(name, size, 0, body);
  }

  /** The result's text must not depend on timing, ports or the agent. */
  public interface Body {
    Object runCase(Environment environment, int size) throws Exception;
  }

  public static List<Case> listCases() {
    return Stream.of(
            ReactorCases.ALL,
            CoroutineCases.ALL,
            AsyncStressCases.ALL,
            TaskCases.ALL,
            FutureCases.ALL,
            HttpCases.ALL,
            HttpClientCases.ALL,
            HeaderLimitCases.ALL,
            UndertowCases.ALL,
            GrpcCases.ALL,
            RedisCases.ALL,
            JdbcCases.ALL,
            SqlSessionCases.ALL,
            SqlLimitCases.ALL,
            SqlAccountCases.ALL,
            SqlInterferenceCases.ALL,
            MongoCases.ALL,
            ObjectCases.ALL,
            ContentCases.ALL)
        .flatMap(List::stream)
        .toList();
  }
}
