package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.payload.format.Compression;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PersonalDataTest {
  private final Redactor redactor =
      new Redactor("key".getBytes(UTF_8), List.of("member[nick]", "loyalty_tier"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          card[cvc]=$&n=1                            | 737
          user%5Bpassword%5D=$                       | hunter
          {"cvv2":$}                                 | 737
          {"newPassword":"$"}                        | a=b
          {"confirmpassword":"$"}                    | [hunter
          {"PASSWORD_CONFIRMATION":"$"}              | <hunter>
          {"pass\\u0077ord":"$"}                     | hunter
          {"password":{"old":["$"],"attempts":1234}} | hunter
          {"totp_secret":"$"}                        | JBSWY3DPEHPK3PXP
          {"pin":"$","truncated                      | 0482
          {"password":"$                             | hunter
          {'password': '$'}                          | hunter two
          [{"name":"pin","value":$}]                 | 4821
          <a><ns:Pin kind="x">$</ns:Pin></a>         | 4821
          <card securityCode='$'/>                   | 737
          <secret><![CDATA[$]]></secret>             | hunter
          User(id=7, password=$)                     | hunter
          member[nick]=$                             | annie
          {"member":{"nick":"$"},"nick":"kept"}      | annie
          {"user":{"loyaltyTier":{"a":"$"}}}         | gold
          {"firstName":"$"}                          | Annabel
          {"mobile":$}                               | 4155550123
          paid with $.                               | 4111.1111.1111.1111
          paid with $.                               | 3782 822463 10005
          paid with $.                               | 41 11 11 11 11 11 11 11
          cart:$@example.com:items                   | ann.lee
          /users/$%40example.com/cart                | ann.lee
          call $ today                               | +44 20 7946 0958
          call $ today                               | (415) 555-0123
          /otp/%2B$                                  | 14155550123
          to $ now                                   | DE89 3704 0044 0532 0130 00
          account:$                                  | GB29NWBK60161331926819
          insured as $                               | JG103759A
          id $                                       | 078-05-1120
          /invites/$/accept                          | q7XbT2mK9wLp4RzA8vNc3Y
          /pay?a=1&apiKey=$&b=2                      | hunter
          {"authorization":"Bearer $"}               | 8fc253ba9bd5457c.b99d
          2027-01-08 05:30 $                         | +14155550123
          redis://:$@cache:6379                      | hunter
          {"birthday":"$"}                           | 07.23.1984
          {"address":"$"}                            | 7 Mill Lane
          {"date_of_birth":"$"}                      | 19841126
          {"date_of_birth":"$"}                      | 1985/10/25
          {"password":"$"}                           | 1987-03-29
          {"password":"$"}                           | 7545.78027
          {"account_number":"$"}                     | 40917263551
          paid with $.                               | 4111  1111  1111  1111
          paid with $.                               | 4111 - 1111 - 1111 - 1111
          /services/T024BE7LD/B01AB2CD3/$            | q7XbT2mK9wLp4RzA8vNc3Yde
          /api/webhooks/81723/$                      | q7XbT2mK9wLp4RzA8vNc3Yde
          data: {"billing_address":{"line1":"$"}}    | 4 Mill Road
          uses sk_live_$                             | 51Hq7XbT2mK9wLp4RzA8
          """)
  void replacesTheValueAndNothingElse(String template, String value) {
    String text = template.replace("$", value);
    int index = template.indexOf('$');

    assertThat(redactor.redactText(text))
        .doesNotContain(value)
        .hasSameSizeAs(text)
        .startsWith(template.substring(0, index))
        .endsWith(template.substring(index + 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"shipping\":4999,\"pinned\":1200,\"spin\":1200,\"phone\":1200,\"tokens\":15000}",
        "{\"pin_id\":48211,\"password_attempts\":1000,\"otp\":\"SENT\",\"card\":\"GC-1002-77\"}",
        "{\"passwordChangedAt\":\"2027-01-08T05:30:02.314Z\",\"otp_expiry\":1799383488215}",
        "{\"secret\":{\"status\":\"UNREAD\",\"views\":1500},\"token\":{\"balance\":1500.25}}",
        "{\"rate\":4111111.111111111,\"delta\":\"+12345678.90\",\"name\":\"Safety Pin\",\"value\":1500}",
        "{\"auth\":\"ROLE_ADMIN,ROLE_USER\",\"phone\":\"iphone-15\",\"address\":\"10.200.113.4\"}",
        "{\"authorization\":\"auth-8fc253ba9bd5457c\",\"pins\":1500,\"pin\":150,\"sin\":-0.8414709}",
        "query Login($password: String!) { login(password: $password) }",
        "otp:100234",
        "Basic Subscription",
        "{\"type\":\"PASSWORD_RESET\",\"data\":\"user-1234567\"}",
        "http://shop:8080/redeem?code=q7XbT2mK9wLp4RzA8vNc3Y",
        "sku,pin_count\nA-1,4821\n",
        "tokens:8fc253ba-9bd5-457c-b99d-5360a13a6d4f",
        "order:8fc253ba-4111-1111-1111-1111a13a6d4f",
        "order:112-4821733-9921045",
        "Fri, 08 Jan 2027 05:30:02 +0100"
      })
  void keepsAmountsIdsTimesAndStates(String text) {
    assertThat(redactor.redactText(text)).isEqualTo(text);
  }

  @Test
  void csvCellsGetTheTokensOfTheirColumns() {
    String table = "\"note\";\"pin\";total\r\n\"a;\"\"b\"\"\";%s;4999\r\n\r\nc;\"%<s\";1250";

    assertThat(redactor.redactText(table.formatted("4821")))
        .isEqualTo(table.formatted(redactor.redactText("pin=4821").substring(4)));
  }

  @Test
  void keepsRandomUuidsAndHexadecimalIds() {
    Random random = new Random(1);
    for (int round = 0; round < 50_000; round++) {
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      String key = "order:" + uuid + ":" + uuid.replace("-", "");
      assertThat(redactor.redactText(key)).isEqualTo(key);
    }
  }

  @Test
  void distinctShortValuesGetDistinctTokens() {
    assertThat(
            IntStream.range(0, 5000).mapToObj(id -> redactor.redactText("u" + id + "@example.com")))
        .doesNotHaveDuplicates();
    assertThat(
            IntStream.range(0, 10_000)
                .mapToObj(pin -> redactor.redactText("pin=%04d".formatted(pin))))
        .doesNotHaveDuplicates();
  }

  @Test
  void tokensCommuteWithNormalization() {
    assertThat(redactor.redactText("Ann.Lee@Example.com").toLowerCase(Locale.ROOT))
        .isEqualTo(redactor.redactText("ann.lee@example.com"));
    assertThat("+1" + redactor.redactText("(415) 555-0123").replaceAll("\\D", ""))
        .isEqualTo(redactor.redactText("+14155550123"));
  }

  @Test
  void tokensPassTheValidationOfTheirShape() {
    String iban = redactor.redactText("DE89370400440532013000");
    String date = redactor.redactText("dob=1984-02-29").substring(4);

    assertThat(
            new BigInteger(iban.substring(4) + "1314" + iban.substring(2, 4))
                .mod(BigInteger.valueOf(97)))
        .isOne();
    assertThat(LocalDate.parse(date)).hasYear(1984).isNotEqualTo("1984-02-29");
  }

  @Test
  void aValueOfTheRequestHasItsTokenInKeysAndUnnamedValues() {
    Redactor scoped = redactor.createForRequest("POST", "/verify");
    String[] tokens =
        scoped
            .redactText("pin=4821&tel=415+555+0123&to=ann%40example.com")
            .split("&?\\w+=|%40", -1);

    assertThat(scoped.redactText("4821")).isEqualTo(tokens[1]).isNotEqualTo("4821");
    assertThat(scoped.redactText("code:4155550123"))
        .isEqualTo("code:" + tokens[2].replace("+", ""));
    assertThat(scoped.redactText("lock-ann@example.com"))
        .isEqualTo("lock-" + tokens[3] + "@example.com");
    assertThat(scoped.redactText("order:4821")).isEqualTo("order:4821");
    assertThat(scoped.redactText("amount=4821")).isEqualTo("amount=4821");
  }

  @Test
  void aResetTokenInThePathHasOneTokenThroughoutItsRequest() {
    String secret = "8fc253ba-9bd5-457c-b99d-5360a13a6d4f";
    Redactor scoped = redactor.createForRequest("POST", "/password-reset/" + secret);

    assertThat(scoped.redactText("r:" + secret))
        .isEqualTo("r:" + redactor.redactHeader("x-api-key", secret));
  }

  @Test
  void basicAuthenticationHasThePasswordsToken() {
    String header = redactor.redactHeader("authorization", "Basic YW5uOmh1bnRlcjI=");

    assertThat(Base64.getDecoder().decode(header.substring(6)))
        .asString(UTF_8)
        .isEqualTo("ann:" + redactor.redactText("pwd=hunter2").substring(4));
  }

  @Test
  void dropsCompressedContentThatCannotBeInspected() {
    byte[] compressed = Compression.GZIP.compressBytes("password=hunter2".getBytes(UTF_8));

    assertThat(redactor.redactValue(Arrays.copyOf(compressed, compressed.length - 4))).isEmpty();
  }

  @Test
  void keepsTheExpressionsOfAScript() {
    byte[] script = "local token=redis.call('GET','secret:'..ARGV[1]) return 'ok'".getBytes(UTF_8);

    assertThat(redactor.redactScript(script)).isSameAs(script);
  }

  @Test
  void keepsManySmallCompressedDocuments() {
    byte[] compressed = Compression.GZIP.compressBytes("{\"count\":2}".getBytes(UTF_8));
    String json =
        "[" + ("\"" + Base64.getEncoder().encodeToString(compressed) + "\",").repeat(2000) + "1]";

    assertThat(redactor.redactText(json)).isSameAs(json);
  }
}
