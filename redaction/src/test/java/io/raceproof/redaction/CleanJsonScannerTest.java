package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.payload.token.Tokenizer;
import io.raceproof.redaction.EntryCredentials.Source;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the shortcuts with the rules that they skip. */
class CleanJsonScannerTest {
  private static final Tokenizer TOKENIZER = new Tokenizer("key".getBytes(ISO_8859_1));
  private static final int DOCUMENT_COUNT = Integer.getInteger("property.triesFactor", 1) * 40_000;
  private static final String[] NEUTRAL_NAMES =
      "sku,note,customer_quantity_of_x,customer_quantity_of_xy,customer_line_total,lines,total,value,data,id,member,nick,member_count,name,type,"
          .split(",", -1);
  private static final String[] OTHER_NAMES =
      "pin,dob,customer_quantity_of_x_pin,customer_line_pin,phone,session,password_of_user,a1,ann@example.com,p\\u0069n"
          .split(",", -1);
  private static final String[] SCALARS =
      ("true|false|null|nul|truex|0|-|-12|1.|1.5|1e5|12345678|123456789|-123456789|1234.56789|415.555.0132|1736400000000|"
              + "4111111111111111|4111111111111112|378282246310005|4111111111111111.5|1983|11|'pin'|'my pin'|'password'|'PIN_RESET'|"
              + "'AB123456C'|'SKU-1234567'|'be68539007547034'|'4111111111111111'|'a4111111111111111'|'ann@example.com'|"
              + "'2027-01-08T05:30:02Z'|'3f2b8c1e-1111-4222-8333-944455556666'|'Cg9hbm5AZXhhbXBsZS5jb20'|"
              + "'0a0f616e6e406578616d706c652e636f6d'|'ann\\u0040example.com'|'a\\'b'|''|'hunter2'|'a hunter2 b'|'eyJwaW4iOjEyMzR9'")
          .replace('\'', '"')
          .split("\\|", -1);
  private static final String[] ALPHABETS = {
    "0123456789", "0123456789abcdef", "1234567890be", "AB0123456789", "abxyCEG01 -_.", "a1Z:/@\351"
  };
  private static final String[] SYNTAX = {
    "", " ", "\n", ",", ":", "\"", "{", "}", "[", "]", "\\", "\351"
  };

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"", "member[nick]", "member", "linesnote"})
  void skippingChangesNoResultAndNoLearnedSecret(String configuredName) {
    NameClassifier names =
        new NameClassifier(configuredName.isEmpty() ? List.of() : List.of(configuredName));
    int unchangedCount = 0;
    for (int count = 0; count < DOCUMENT_COUNT; count++) {
      String document = createContainer(random.nextInt(4));
      byte[] text =
          (random.nextInt(4) == 0 ? corruptSyntax(document) : document).getBytes(ISO_8859_1);
      String secret =
          selectOne(
              "hunter2", "123456789", "1736400000000", "3f2b8c1e-1111-4222-8333-944455556666");
      DocumentRedaction expected = createUnskippingRedaction(names, secret);
      DocumentRedaction actual =
          new DocumentRedaction(TOKENIZER, names, createCredentials(secret), false);
      actual.setCleanContainers(new CleanRanges());

      byte[] redacted = expected.redactRange(Sensitivity.NONE, text, 0, text.length);

      assertThat(actual.redactRange(Sensitivity.NONE, text, 0, text.length))
          .as(new String(text, ISO_8859_1))
          .isEqualTo(redacted);
      assertThat(actual.credentials.getCredentials())
          .isEqualTo(expected.credentials.getCredentials());
      unchangedCount += redacted == null ? 1 : 0;
    }
    assertThat(unchangedCount).isBetween(DOCUMENT_COUNT / 10, DOCUMENT_COUNT * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9, 119, 120, 121, 126, 127, 128, 129})
  void keepsTheLimitOnDepth(int depth) {
    NameClassifier names = new NameClassifier(List.of());
    // Past the limit, the rest is plain text, in which the escape hides the name.
    byte[] text =
        ("[" + "[".repeat(depth) + "1" + "]".repeat(depth) + ",{\"p\\u0069n\":1234}]")
            .getBytes(ISO_8859_1);

    assertThat(
            new DocumentRedaction(TOKENIZER, names, createCredentials("hunter2"), false)
                .redactRange(Sensitivity.NONE, text, 0, text.length))
        .isEqualTo(
            createUnskippingRedaction(names, "hunter2")
                .redactRange(Sensitivity.NONE, text, 0, text.length));
  }

  @Test
  void skipsOrdinaryMembersAndStopsBeforeASecret() {
    String line =
        "{\"sku\":\"SKU-1234567\", \"name\": \"Blue mat\",\"at\":1736400000000,\"gift\":false}";
    String clean = "\"lines\":[" + String.join(",", Collections.nCopies(50, line)) + "]";
    byte[] text = ("{" + clean + ",\"pin\":1234}").getBytes(ISO_8859_1);
    DocumentRedaction redaction =
        new DocumentRedaction(
            TOKENIZER, new NameClassifier(List.of("nick")), createCredentials("hunter2"), false);

    assertThat(redaction.skipChildren(text, 1, text.length, true)).isEqualTo(1 + clean.length());
  }

  @Test
  void aShortInertValueIsInertByTheGeneralRule() {
    int inertCount = 0;
    for (int count = 0; count < 10 * DOCUMENT_COUNT; count++) {
      byte[] text =
          (createWord(3) + createWord(20) + selectOne("\"", "") + createWord(3))
              .getBytes(ISO_8859_1);
      int start = random.nextInt(Math.min(text.length, 3) + 1);
      int end = InertValues.skipShortInert(text, start);
      if (end >= 0) {
        inertCount++;
        assertThat(InertValues.isInert(text, start, end))
            .as(new String(text, start, end - start, ISO_8859_1))
            .isTrue();
      }
    }
    assertThat(inertCount).isGreaterThan(DOCUMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/users/hunter2x9",
        "/users/hunter%32x9",
        "/users/aHVudGVyMng5aHVudGVy aHVudGVyMng5",
        "{\"a\":\"hunter\\u0032x9\"}"
      })
  void aTextThatOneEntryFoundCleanIsRedactedForAnEntryThatKnowsItsSecret(String text) {
    Redactor process = new Redactor("key".getBytes(ISO_8859_1), List.of());
    assertThat(process.createForEntry().redactText(text)).isEqualTo(text);
    Redactor entry = process.createForEntry();
    entry.redactField("password", "hunter2x9".getBytes(ISO_8859_1));

    assertThat(entry.redactText(text)).isNotEqualTo(text);
  }

  private static DocumentRedaction createUnskippingRedaction(NameClassifier names, String secret) {
    return new DocumentRedaction(TOKENIZER, names, createCredentials(secret), false) {
      @Override
      public int skipChildren(byte[] text, int start, int end, boolean named) {
        return start;
      }
    };
  }

  private static EntryCredentials createCredentials(String secret) {
    EntryCredentials credentials = new EntryCredentials("", TOKENIZER);
    byte[] text = secret.getBytes(ISO_8859_1);
    credentials.addValue(
        text, 0, text.length, TOKENIZER.createToken(text, 0, text.length), Source.DATA);
    return credentials;
  }

  private String createContainer(int depth) {
    Supplier<String> value =
        () ->
            depth > 0 && random.nextInt(3) == 0
                ? createContainer(depth - 1)
                : random.nextInt(3) == 0 ? selectOne(SCALARS) : '"' + createWord(26) + '"';
    Supplier<String> member =
        () ->
            '"'
                + selectOne(random.nextInt(12) == 0 ? OTHER_NAMES : NEUTRAL_NAMES)
                + selectOne("\":", "\":", "\" :\t")
                + value.get();
    boolean named = random.nextInt(3) > 0;
    return Stream.generate(named ? member : value)
        .limit(random.nextInt(6))
        .collect(
            Collectors.joining(
                selectOne(",", ",", " ,\r\n "), named ? "{" : "[", named ? "}" : "]"));
  }

  private String createWord(int lengthBound) {
    String alphabet = selectOne(ALPHABETS);
    return random
        .ints(random.nextInt(lengthBound), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private String corruptSyntax(String text) {
    int start = 1 + random.nextInt(text.length());
    int end =
        random.nextInt(8) == 0 ? text.length() : Math.min(text.length(), start + random.nextInt(2));
    return text.substring(0, start) + selectOne(SYNTAX) + text.substring(end);
  }

  private String selectOne(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
