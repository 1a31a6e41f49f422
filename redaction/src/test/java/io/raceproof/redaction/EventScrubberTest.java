package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventScrubberTest {
  private static final String STORE = "mysql://1/shop";

  private final EventScrubber scrubber = createScrubber();

  @Test
  void dropsTheFoldedCopyOfAKeyWithACredential() {
    List<Access> accesses =
        Stream.of("logins:id=Zq8LmT4vXw9RkP2b", "logins:id=zq8lmt4vxw9rkp2b", "logins:user_id=7")
            .map(
                key ->
                    new Access(
                        new Resource(STORE, key, ""),
                        AccessType.APPEND,
                        ValueSummary.UNKNOWN,
                        ValueSummary.UNKNOWN))
            .toList();
    Event insert = createEvent(EventKind.COMMAND, Bytes.EMPTY).withAccesses(accesses);

    assertThat(scrubber.scrubEvent(insert).accesses())
        .map(access -> access.resource().key())
        .containsExactly("logins:id=Aa1BbC2dEe3FgH4i", "logins:user_id=7");
  }

  @Test
  @KnownBug("short-secret")
  void replacesASecretOfThreeDigitsOrFiveLetters() {
    assertThat(List.of("482", "otter"))
        .allSatisfy(
            secret ->
                assertThat(
                        scrubWord(secret, Bytes.ofUtf8("{\"hint\":\"" + secret + "\"}")).toUtf8())
                    .doesNotContain(secret));
  }

  @Test
  void removesACodeFromTheSummariesOfItsAccesses() {
    EntryCredentials credentials = new EntryCredentials("/login");
    credentials.addValue(
        "839205".getBytes(UTF_8), 0, 6, "174466".getBytes(UTF_8), EntryCredentials.Source.DATA);
    Access write =
        new Access(
            new Resource(STORE, "n:7", ""),
            AccessType.WRITE,
            ValueSummary.ofNumber(500_000),
            ValueSummary.ofNumber(839_205));
    Event command =
        createEvent(EventKind.COMMAND, Bytes.ofUtf8("SET n:7 839205")).withAccesses(List.of(write));

    Access scrubbed = new EventScrubber(credentials).scrubEvent(command).accesses().get(0);

    assertThat(scrubbed.before()).isEqualTo(write.before());
    assertThat(scrubbed.after()).isEqualTo(ValueSummary.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$10\r\n%s\r\n",
        "*3\r\n$4\r\nHSET\r\n$1\r\nk\r\n$10\r\n%s\r\n",
        "{\"hint\":\"%s\"}",
        "{\"hint\": \"%s\"}",
        "%s"
      })
  void replacesAShortWordThatIsAWholeValue(String format) {
    assertThat(scrubWord("birchraven", Bytes.ofUtf8(format.formatted("birchraven"))))
        .isEqualTo(Bytes.ofUtf8(format.formatted("xxxxxxxxxx")));
  }

  @Test
  void replacesAShortWordInSqlValuesButNotInColumnNames() {
    Function<String, Bytes> encodeResult =
        value ->
            SqlResult.encodeAll(
                List.of(
                    new SqlResult(
                        "",
                        -1,
                        false,
                        List.of("password", "hint"),
                        List.of(List.of(SqlValue.ofText(value), SqlValue.ofText(value))))));

    assertThat(scrubWord("password", encodeResult.apply("password")))
        .isEqualTo(encodeResult.apply("xxxxxxxx"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"orders\":1}", "SELECT 1, \"orders\" FROM shop.orders\t", "$8\r\norders:7\r\n"})
  void keepsAShortWordThatIsAName(String content) {
    assertThat(scrubWord("orders", Bytes.ofUtf8(content))).isEqualTo(Bytes.ofUtf8(content));
  }

  @Test
  void keepsTheRedisTypeOfAPreImage() {
    Bytes type = Bytes.ofUtf8("$6\r\nstring\r\n");

    assertThat(scrubWord("string", type)).isEqualTo(type);
  }

  @ParameterizedTest
  @CsvSource({
    "3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a23, true",
    "id=3F2B8C1E9D4A4E7B8A6C5D1E0F9B7A23&count=1, true",
    "order-3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a23-2, true",
    "3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a2, false"
  })
  void keepsAGeneratedUuidOnlyIfAnEarlierRequestHasIt(String request, boolean expected) {
    UUID uuid = UUID.fromString("3f2b8c1e-9d4a-4e7b-8a6c-5d1e0f9b7a23");
    Bytes values =
        ConsumedValue.encodeAll(
            Stream.of(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits())
                .map(bits -> new ConsumedValue(ConsumedValue.Source.UUID_BITS, 0, bits))
                .toList());

    scrubber.scrubEvent(createEvent(EventKind.COMMAND, Bytes.ofUtf8(request)));
    Event scrubbed = scrubber.scrubEvent(createEvent(EventKind.VALUES, values));

    assertThat(scrubbed.operation().request().equals(values)).isEqualTo(expected);
  }

  /** Scrubs {@code content} for an entry whose response names {@code word} as a secret. */
  private static Bytes scrubWord(String word, Bytes content) {
    EntryCredentials credentials = new EntryCredentials("/notes");
    byte[] token = "x".repeat(word.length()).getBytes(UTF_8);
    credentials.addValue(
        word.getBytes(UTF_8), 0, word.length(), token, EntryCredentials.Source.DATA);
    return new EventScrubber(credentials)
        .scrubEvent(createEvent(EventKind.COMMAND, content))
        .operation()
        .request();
  }

  private static EventScrubber createScrubber() {
    EntryCredentials credentials = new EntryCredentials("/login");
    credentials.addHeader(
        "Zq8LmT4vXw9RkP2b", "Aa1BbC2dEe3FgH4i", EntryCredentials.Source.RESPONSE_HEADER);
    return new EventScrubber(credentials);
  }

  private static Event createEvent(EventKind kind, Bytes request) {
    return new Event(
        kind,
        new Origin(1, "shop", "shop-1", ""),
        Site.of("shop", "POST /login", List.of()),
        new Position(1, Label.of(1), 0, 0, 0),
        new TaskState(0, false, 0, 0),
        new Operation(Protocol.SQL, STORE, request, Bytes.EMPTY, Completion.REPLIED),
        List.of(),
        List.of());
  }
}
