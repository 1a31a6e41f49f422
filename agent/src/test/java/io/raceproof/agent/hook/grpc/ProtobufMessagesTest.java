package io.raceproof.agent.hook.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.grpc.Accounts;
import com.google.protobuf.Any;
import com.google.protobuf.Message;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks rendering and redaction against messages that protobuf-java encodes and decodes. */
class ProtobufMessagesTest {
  private static final String CARD = "4111111111111111";
  private static final MessageSchema SCHEMA = DescriptorReader.readSchema(Accounts.PROTOTYPE);
  private static final SchemaResolver RESOLVER = ImportedTypes.createResolver(Accounts.PROTOTYPE);
  private static final String ACCOUNT =
      "name: 'ann' state: CLOSED balance: -5 tags { key: 'tier' value: 'gold' }"
          + " opened { seconds: 1800000000 nanos: 5000000 }";

  private Redactor redactor;

  @BeforeEach
  void createRedactor(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("redaction.key"), "key");
    redactor = Redactor.create(directory, List.of());
  }

  @Test
  void rendersNamesTypesAndDefaults() throws IOException {
    assertThat(renderJson(encodeAccount(ACCOUNT + " rates: [1.5, 2]"), SCHEMA.format(1024)))
        .isEqualTo(
            "{'name':'ann','password':'','state':'CLOSED','active':false,'note':'','cvv':0,"
                + "'balance':-5,'rates':[1.5,2.0],'tags':{'tier':'gold'},"
                + "'opened':'2027-01-15T08:00:00.005Z'}");
  }

  @Test
  void rendersFieldNumbersWithoutASchema() throws IOException {
    assertThat(renderJson(encodeAccount(ACCOUNT), SCHEMA.format(0)))
        .isEqualTo(
            "{'1':'ann','3':1,'7':9,'10':{'1':'tier','2':'gold'},'11':'2027-01-15T08:00:00.005Z'}");
  }

  @Test
  void redactsNestedFieldsMapValuesAndNumbersWithTheTokensOfText() throws IOException {
    String template =
        "name: 'ann' note: '%s' cvv: %s parent { password: '%s' tags { key: 'api_key' value: '%s' } }";
    byte[] message = encodeAccount(template.formatted(CARD, 737, "hunter2", "opensesame"));

    Message redacted =
        Accounts.PROTOTYPE
            .getParserForType()
            .parseFrom(redactor.redactMessage(SCHEMA, RESOLVER, message));

    Object[] tokens =
        Stream.of(CARD, "737", "hunter2", "opensesame")
            .map(
                secret ->
                    Bytes.wrap(redactor.redactField("cvv", Bytes.ofUtf8(secret).unwrap())).toUtf8())
            .toArray();
    assertThat(tokens).doesNotContain(CARD, "737", "hunter2", "opensesame");
    assertThat(redacted).isEqualTo(Accounts.parseAccount(template.formatted(tokens)));
  }

  @Test
  void redactsAPackedMessageByTheNamesOfItsImportedType() throws IOException {
    String template = "name: 'ann' password: '%s'";

    assertThat(
            redactor.redactMessage(
                SCHEMA, RESOLVER, packAccount("Account", template.formatted("opensesame"))))
        .isEqualTo(packAccount("Account", template.formatted(createToken("opensesame"))));
  }

  @Test
  void redactsEveryTextOfAPackedMessageOfAnUnknownType() throws IOException {
    String template = "password: '%s' state: CLOSED cvv: %s parent { note: '%s' }";

    assertThat(
            redactor.redactMessage(
                SCHEMA,
                RESOLVER,
                packAccount("other.Login", template.formatted("opensesame", 7371, "hunter"))))
        .isEqualTo(
            packAccount(
                "other.Login",
                template.formatted(
                    createToken("opensesame"), createToken("7371"), createToken("hunter"))));
  }

  /** The tag of field 6 is the character {@code 0}. */
  @Test
  void redactsACardNumberBeforeADigitTagWithoutASchema() throws IOException {
    byte[] message = encodeAccount("note: '" + CARD + "' cvv: 1");

    assertThat(redactor.redactMessage(MessageSchema.UNKNOWN, SchemaResolver.NONE, message))
        .isEqualTo(encodeAccount("note: '" + redactor.redactText(CARD) + "' cvv: 1"));
  }

  @Test
  void acceptsCorruptedMessages() throws IOException {
    Random random = new Random(1);
    byte[] original = encodeAccount(ACCOUNT + " rates: [1.5] parent { active: true }");
    for (int round = 0; round < 2000; round++) {
      byte[] message = original.clone();
      message[random.nextInt(message.length)] = (byte) random.nextInt();

      assertThat(renderJson(message, SCHEMA.format(1024))).isNotEmpty();
      assertThat(redactor.redactMessage(MessageSchema.UNKNOWN, SchemaResolver.NONE, message))
          .isEqualTo(message);
    }
  }

  private String createToken(String secret) {
    String token =
        Bytes.wrap(redactor.redactField("password", Bytes.ofUtf8(secret).unwrap())).toUtf8();
    assertThat(token).isNotEqualTo(secret);
    return token;
  }

  /** Returns an account whose {@code details} hold the account {@code text} as {@code typeName}. */
  private static byte[] packAccount(String typeName, String text) throws IOException {
    Any packed =
        Any.newBuilder()
            .setTypeUrl("type.googleapis.com/" + typeName)
            .setValue(Accounts.parseAccount(text).toByteString())
            .build();
    return Accounts.PROTOTYPE.toBuilder()
        .setField(Accounts.PROTOTYPE.getDescriptorForType().findFieldByName("details"), packed)
        .build()
        .toByteArray();
  }

  private static byte[] encodeAccount(String text) throws IOException {
    return Accounts.parseAccount(text).toByteArray();
  }

  private static String renderJson(byte[] message, String schema) {
    List<HttpHeader> headers = List.of(new HttpHeader(GrpcMapping.SCHEMA_HEADER, schema));
    return GrpcMapping.decodeBody(headers, HttpBody.of(Bytes.wrap(message)))
        .toUtf8()
        .replace('"', '\'');
  }
}
