package io.raceproof.agent.hook.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.grpc.Accounts;
import com.google.protobuf.Any;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.raceproof.agent.hook.protobuf.LoadedFiles;
import io.raceproof.payload.protobuf.GrpcMapping;
import io.raceproof.payload.protobuf.MessageSchema;
import io.raceproof.payload.protobuf.SchemaResolver;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.redaction.Redactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void redactsAPackedMessageByTheNamesOfALoadedType() throws Exception {
    FileDescriptor original = Accounts.PROTOTYPE.getDescriptorForType().getFile();
    FileDescriptor file =
        FileDescriptor.buildFrom(
            original.toProto().toBuilder().setPackage("ledger").build(),
            original.getDependencies().toArray(FileDescriptor[]::new));
    LoadedFiles.addFile(file);
    String template = "name: 'acct1001' password: '%s'";

    assertThat(
            redactor.redactMessage(
                SCHEMA, RESOLVER, packAccount("ledger.Account", template.formatted("opensesame"))))
        .isEqualTo(packAccount("ledger.Account", template.formatted(createToken("opensesame"))));
    assertThat(LoadedFiles.listFiles(FileDescriptor.class)).contains(file);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          attributes { fields { key: 'otp' value { number_value: %s } } } | 73920572
          attributes { fields { key: 'card' value { number_value: %s } } } | 4539148803436467
          attributes { fields { key: 'pin' value { struct_value { fields { key: 'new' value { number_value: %s } } } } } } | 7392
          card_numbers: [7, %s] | 4556737586899855
          phones: [%s] | 14155523671
          pin: %s | 7392
          recovery_codes: [%s, -3] | 539205741
          """)
  void redactsNumbersOfEveryEncoding(String template, String secret) throws IOException {
    assertProfileRedaction(template.formatted(secret), template.formatted(createToken(secret)));
  }

  @Test
  void redactsADateOfBirthInPartsWithTheTokenOfItsText() throws IOException {
    LocalDate date = LocalDate.parse("1963-11-27");
    LocalDate token = LocalDate.parse(createToken(date.toString()));
    String template =
        "attributes { fields { key: 'dob' value { struct_value {"
            + " fields { key: 'day' value { number_value: %2$d } }"
            + " fields { key: 'month' value { number_value: %1$d } }"
            + " fields { key: 'year' value { number_value: 1963 } } } } } }"
            + " date_of_birth { year: 1963 month: %1$d day: %2$d } birthday { seconds: %3$d }"
            + " year: 2027 month: 1 day: 9";
    String json =
        "{\"dob\":{\"day\":%2$d,\"month\":%1$d,\"year\":1963},\"due\":{\"month\":1,\"day\":9}}";

    assertProfileRedaction(formatDate(template, date), formatDate(template, token));
    assertThat(redactor.redactText(formatDate(json, date))).isEqualTo(formatDate(json, token));
  }

  @ParameterizedTest
  @CsvSource({"'', true", "0801, true", "0802, false"})
  void enumConstantNamesTheValueBesideIt(String encodedType, boolean expectedReplaced) {
    MessageSchema schema =
        MessageSchema.parse(
            "1 type e1,2 value s0,3 wallet s0;0 API_KEY i0,1 SETTING_PASSWORD i0,2 THEME i0");
    byte[] message =
        HexFormat.of()
            .parseHex("1207" + "68756e74657232" + "1a08" + "6163637431303031" + encodedType);

    assertThat(Bytes.wrap(redactor.redactMessage(schema, RESOLVER, message)).toUtf8())
        .contains(expectedReplaced ? createToken("hunter2") : "hunter2", "acct1001");
  }

  @Test
  void replacesAFieldThatTheSchemaLacksButNotItsCopies() throws IOException {
    byte[] message =
        encodeAccount("name: 'acct1001' password: 'opensesame' parent { note: 'acct1001' }");
    Redactor entry = redactor.createForEntry();

    byte[] redacted = entry.redactMessage(MessageSchema.parse("1 name s0"), RESOLVER, message);

    assertThat(redacted)
        .isEqualTo(
            encodeAccount(
                "name: 'acct1001' password: '%s' parent { note: '%s' }"
                    .formatted(createToken("opensesame"), createToken("acct1001"))));
    assertThat(entry.redactText("balance:acct1001")).isEqualTo("balance:acct1001");
  }

  @ParameterizedTest
  @CsvSource({
    "vault.account-bin, true",
    "trailer:vault.account-bin, true",
    "other.ticket-bin, false"
  })
  void redactsAMessageInMetadataByTheTypeThatItsKeyNames(String key, boolean loaded)
      throws Exception {
    FileDescriptor original = Accounts.PROTOTYPE.getDescriptorForType().getFile();
    FileDescriptor file =
        FileDescriptor.buildFrom(
            original.toProto().toBuilder().setPackage("vault").build(),
            original.getDependencies().toArray(FileDescriptor[]::new));
    LoadedFiles.addFile(file);
    String template = "name: '%s' password: '%s'";
    String value =
        Base64.getEncoder()
            .encodeToString(encodeAccount(template.formatted("acct1001", "opensesame")));

    assertThat(
            Base64.getDecoder().decode(redactor.redactHeader(key, value, LoadedTypes::findSchema)))
        .isEqualTo(
            encodeAccount(
                template.formatted(
                    loaded ? "acct1001" : createToken("acct1001"), createToken("opensesame"))));
    assertThat(LoadedFiles.listFiles(FileDescriptor.class)).contains(file);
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

  private static String formatDate(String template, LocalDate date) {
    return template.formatted(
        date.getMonthValue(), date.getDayOfMonth(), date.toEpochDay() * 86_400 + 60);
  }

  private void assertProfileRedaction(String text, String expectedText) throws IOException {
    Descriptor type =
        Accounts.PROTOTYPE.getDescriptorForType().getFile().findMessageTypeByName("Profile");
    Message.Builder original = DynamicMessage.newBuilder(type);
    Message.Builder expected = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, original);
    TextFormat.merge(expectedText, expected);

    assertThat(
            DynamicMessage.parseFrom(
                type,
                redactor.redactMessage(
                    DescriptorReader.readType(type), RESOLVER, original.build().toByteArray())))
        .isEqualTo(expected.build());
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
