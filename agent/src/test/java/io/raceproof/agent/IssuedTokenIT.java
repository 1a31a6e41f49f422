package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.LoginApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A token is in no event, not even in those that precede the response that issues it. */
class IssuedTokenIT {
  private static final Pattern TOKEN = Pattern.compile("[\\w-]{32,}");

  private static RedisProcess redis;
  private static HttpApp app;

  @BeforeAll
  static void startApp(@TempDir Path directory) throws IOException {
    redis = new RedisProcess(directory);
    app = new HttpApp(InstrumentedJvm.start(LoginApp.class, redis.getUri()));
  }

  @AfterAll
  static void stopApp() throws IOException {
    redis.close();
    app.close();
  }

  @ParameterizedTest
  @CsvSource({
    "uuid, token",
    "prefixed-uuid, sessionId",
    "reversed-uuid, body",
    "secure-bytes, cookie",
    "weak-bytes, access_token"
  })
  void issuerAndLaterRequestsRecordOneKeyWithoutTheToken(String generator, String carrier)
      throws Exception {
    HttpApp.Exchange login = app.post("/login", "", "X-Generator", generator, "X-Carrier", carrier);
    String token =
        findToken(
            login.response().headers().firstValue("Set-Cookie").orElse(login.response().body()));
    HttpApp.Exchange introspection = app.post("/introspect", "token=" + token);
    HttpApp.Exchange profile = app.post("/profile", "", "Authorization", "Bearer " + token);
    app.waitForEvent(profile, EventKind.ENTRY, "/profile");

    assertThat(profile.response().body()).isEqualTo("ann");
    assertThat(app.getJvm().getEvents().toString()).doesNotContain(token.substring(0, 16));
    assertThat(getSessionKey(login))
        .isEqualTo(getSessionKey(profile))
        .isEqualTo(getSessionKey(introspection));
    String digits = token.replace("-", "").substring(4, 20);
    assertThat(formatValues(login)).doesNotContain(digits, new StringBuilder(digits).reverse());
  }

  @Test
  void recordedUuidMakesReplayIssueTheRecordedToken() throws Exception {
    HttpApp.Exchange login = app.post("/login", "", "X-Generator", "uuid", "X-Carrier", "token");
    String recordedToken =
        findToken(
            app.waitForEvent(login, EventKind.ENTRY, "/login").operation().response().toUtf8());

    assertThat(getSessionKey(login)).isEqualTo("session:" + recordedToken);
    assertThat(formatValues(login)).isEqualTo(recordedToken.replace("-", ""));
  }

  private static String findToken(String text) {
    return TOKEN.matcher(text).results().findFirst().orElseThrow().group();
  }

  private static String getSessionKey(HttpApp.Exchange exchange) {
    return streamEvents(exchange, EventKind.COMMAND)
        .findFirst()
        .orElseThrow()
        .accesses()
        .get(0)
        .resource()
        .key();
  }

  /** Returns the hexadecimal digits of all recorded values. */
  private static String formatValues(HttpApp.Exchange exchange) {
    return streamEvents(exchange, EventKind.VALUES)
        .flatMap(event -> ConsumedValue.decodeAll(event.operation().request()).stream())
        .map(value -> HexFormat.of().toHexDigits(value.value()))
        .collect(Collectors.joining());
  }

  private static Stream<Event> streamEvents(HttpApp.Exchange exchange, EventKind kind) {
    return app.getJvm().getEvents().stream()
        .filter(event -> event.position().traceId() == exchange.traceId() && event.kind() == kind);
  }
}
