package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.redis.GrantApp;
import io.raceproof.agent.testing.HttpApp;
import io.raceproof.agent.testing.InstrumentedJvm;
import io.raceproof.agent.testing.RedisProcess;
import io.raceproof.payload.Documents;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.stores.redis.model.RedisRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** A token stays out of a command that lacks its name, wherever its request has that name. */
class UnnamedTokenIT {
  private static RedisProcess redis;
  private static HttpApp app;

  @BeforeAll
  static void startApp(@TempDir Path directory) throws IOException {
    redis = new RedisProcess(directory);
    app = new HttpApp(InstrumentedJvm.start(GrantApp.class, redis.getUri()));
  }

  @AfterAll
  static void stopApp() throws IOException {
    redis.close();
    app.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"base64", "hexadecimal", "gzip", "url", "escapes", "long", "callee"})
  void storedFormHoldsTheReplacementOfTheToken(String form) throws Exception {
    HttpApp.Exchange exchange = app.post("/grant/" + form, "");

    Event issuer =
        app.waitForEvent(
            exchange, EventKind.ENTRY, form.equals("callee") ? "/issue" : "/grant/" + form);
    String body = RecordedResponse.decode(issuer.operation().response()).body().content().toUtf8();
    int tokenIndex = body.lastIndexOf(':') + 2;
    Bytes stored =
        RedisRequest.fromBytes(waitForCommands(exchange).get(0).operation().request())
            .commands()
            .get(0)
            .getArgument(1);
    assertThat(Documents.parseDocument(stored).toString())
        .doesNotContain(GrantApp.TOKEN)
        .contains(body.substring(tokenIndex, tokenIndex + GrantApp.TOKEN.length()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"large", "aborted"})
  void responseThatIsCutOffWithholdsOnlyTheCommandThatMayHoldAToken(String form) throws Exception {
    List<Event> commands = waitForCommands(app.post("/grant/" + form, ""));

    assertThat(commands).map(Event::isOutline).containsExactly(true, false);
  }

  @Test
  void requestThatIsCutOffWithholdsEveryCommand() throws Exception {
    String body =
        "{\"profile\":\"%s\",\"password\":\"%s\"}"
            .formatted("a b ".repeat(300_000), GrantApp.TOKEN);

    assertThat(waitForCommands(app.post("/grant/request", body))).allMatch(Event::isOutline);
  }

  @Test
  void pinThatOnlyTheResponseNamesIsReplacedInTheCommandAndItsAccess() throws Exception {
    Event write = waitForCommands(app.post("/grant/pin", "")).get(0);

    assertThat(write.operation().request().toUtf8())
        .contains("grant:pin")
        .doesNotContain(GrantApp.PIN);
    assertThat(write.accesses())
        .isNotEmpty()
        .noneMatch(access -> access.after().number() == Long.parseLong(GrantApp.PIN));
  }

  @Test
  void valueThatCannotBeDecompressedWithholdsTheCommandThatMayHoldAToken() throws Exception {
    String bomb =
        Base64.getEncoder()
            .encodeToString(GrantApp.compressText("a".repeat(5 << 20) + GrantApp.TOKEN));

    assertThat(waitForCommands(app.post("/grant/request", "{\"file\":\"" + bomb + "\"}")))
        .map(Event::isOutline)
        .containsExactly(true, false);
  }

  @Test
  void opaqueUploadWithholdsNothing() throws Exception {
    assertThat(waitForCommands(app.post("/grant/upload", "\0\7".repeat(600_000))))
        .noneMatch(Event::isOutline);
  }

  @Test
  void overwrittenTokenIsInNoPreImage() throws Exception {
    try (Jedis client = new Jedis(URI.create(redis.getUri()))) {
      client.set("grant:overwritten", "{\"id\":\"" + GrantApp.TOKEN + "\"}");
    }

    Event first = waitForCommands(app.post("/grant/overwritten", "")).get(0);

    assertThat(first.operation().seedHints().toUtf8()).doesNotContain(GrantApp.TOKEN);
    assertThat(first.operation().request().toUtf8()).contains("revoked");
  }

  @Test
  void entryNamesTheKeyOfItsTokens() throws Exception {
    HttpApp.Exchange exchange = app.post("/grant/upload", "{\"password\":\"correct-horse\"}");

    assertThat(RedactionKeyIds.getId(app.waitForEvent(exchange, EventKind.ENTRY, "/grant/upload")))
        .isNotEqualTo(RedactionKeyIds.NONE);
  }

  private static List<Event> waitForCommands(HttpApp.Exchange exchange) {
    return app
        .waitForEvents(
            2,
            event ->
                event.position().traceId() == exchange.traceId()
                    && event.kind() == EventKind.COMMAND)
        .stream()
        .sorted(Comparator.comparingLong(event -> event.position().startMicros()))
        .toList();
  }
}
