package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.redaction.EntryCredentials.Source;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Digests the redaction of generated requests, for differential tests. Its argument is a count of
 * seeds, and two builds that redact equally print equal lines.
 */
public final class RedactionDigest {
  private static final byte[] KEY = "key".getBytes(ISO_8859_1);
  private static final List<Redactor> REDACTORS =
      List.of(new Redactor(KEY, List.of()), new Redactor(KEY, List.of("member[nick]")));
  private static final String[] NAMES =
      ("id,sku,note,title,name,value,password,pin,token,phone,card,first_name,session,invite,member,"
              + "nick,pw,total,,x,customer_password_of_account,customer_quantity_of_account,unit_price")
          .split(",", -1);
  private static final String[] SAMPLES =
      ("4111111111111111|4111 1111 1111 1111|3782-822463-10005|4111\t1111\t1111\t1111|ann@example.com|noreply@shop.io|"
              + "+44 20 7946 0958|(415) 555-0132|415.555.0132|078-05-1120|756.1234.5678.97|AB123456C|"
              + "AB 12 34 56 C|DE89370400440532013000|be68539007547034|GB82 WEST 1234 5698 7654 32|"
              + "Bearer abcdefgh12345678|whsec_abcdefgh12345678|2027-01-08T05:30:02.314Z|2027-01-08|"
              + "application/json|https://cdn.example.com/p/|SKU-1234567|Blue yoga mat|Ann|"
              + "eyJhbGciOiJIUzI1NiJ9.eyJwaW4iOiIxMjM0In0."
              + "s".repeat(43))
          .split("\\|", -1);
  private static final String[] ALPHABETS = {
    "0123456789", "0123456789abcdef", "abcdef1", "abcxyzABCXYZ0189", "aeWPHr01 -_.+/=:@%(<>&\"\\"
  };
  private static final String[] SEPARATORS = {
    "", " ", "-", ":", "/", "=", "@", "%", ">", "\0", "\n", "\303\251", "\377\1\2"
  };

  private final Random random;
  private final List<String> earlierScalars = new ArrayList<>();

  private RedactionDigest(int seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
  }

  public static void main(String[] arguments) {
    for (int seed = 0; seed < Integer.parseInt(arguments[0]); seed++) {
      System.out.println(seed + " " + computeDigest(seed, seed + 1));
    }
  }

  static long computeDigest(int startSeed, int endSeed) {
    CRC32 digest = new CRC32();
    for (int seed = startSeed; seed < endSeed; seed++) {
      new RedactionDigest(seed).redactRequest(digest);
    }
    return digest.getValue();
  }

  private void redactRequest(CRC32 digest) {
    Redactor redactor =
        REDACTORS
            .get(random.nextInt(REDACTORS.size()))
            .createForRequest("POST", random.nextBoolean() ? "/" : "/login");
    String cookie = "session=" + createScalar();
    String redactedCookie = redactor.redactHeader("cookie", cookie);
    redactor.getCredentials().addHeader(cookie, redactedCookie, Source.REQUEST_HEADER);
    digest.update(redactedCookie.getBytes(ISO_8859_1));
    for (int depth = 3; depth >= 0; depth--) {
      byte[] value = createValue(depth).getBytes(ISO_8859_1);
      digest.update(redactor.redactValue(value));
      digest.update(redactor.getCredentials().replaceOccurrences(value));
      digest.update(redactor.redactHeader("accept", createScalar()).getBytes(ISO_8859_1));
    }
    // One container recurs under other names, while the entry learns more secrets.
    String container =
        "[{%s},%s0]".formatted(createJsonField(createScalar()), "1,".repeat(random.nextInt(99)));
    for (int count = 0; count < 4; count++) {
      String document =
          "{%s,\"%s\":%s,%s}"
              .formatted(
                  createJsonField(createScalar()),
                  selectOne(NAMES),
                  container,
                  createJsonField(createScalar()));
      digest.update(redactor.redactValue(document.getBytes(ISO_8859_1)));
    }
  }

  private String createValue(int depth) {
    Supplier<String> child = () -> createValue(depth - 1);
    return switch (depth == 0 ? -1 : random.nextInt(9)) {
      case 0, 1 -> "{" + joinValues(",", () -> createJsonField(child.get())) + "}";
      case 2 ->
          joinValues(
              "&", () -> selectOne(NAMES) + "=" + URLEncoder.encode(child.get(), ISO_8859_1));
      case 3 -> joinValues(selectOne(SEPARATORS), child);
      case 4 -> Base64.getEncoder().encodeToString(child.get().getBytes(ISO_8859_1));
      case 5 -> createBinary() + child.get() + createBinary();
      case 6 -> "<%1$s>%2$s</%1$s>".formatted(selectOne(NAMES), child.get());
      case 7 -> mutateText(child.get());
      default -> createScalar();
    };
  }

  private String createJsonField(String value) {
    String quoted = '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    String name = '"' + selectOne(NAMES) + (random.nextBoolean() ? "\":" : "\" :\n ");
    return name + (value.matches("\\d+") && random.nextBoolean() ? value : quoted);
  }

  private String createScalar() {
    String scalar =
        switch (random.nextInt(earlierScalars.isEmpty() ? 6 : 8)) {
          case 0 -> selectOne(SAMPLES);
          case 1 -> mutateText(selectOne(SAMPLES));
          case 2 -> selectOne(NAMES);
          case 3 -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 4, 5 -> createWord(selectOne(ALPHABETS));
          default -> earlierScalars.get(random.nextInt(earlierScalars.size()));
        };
    earlierScalars.add(scalar);
    return scalar;
  }

  private String createWord(String alphabet) {
    return random
        .ints(random.nextInt(34), 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(Collectors.joining());
  }

  private String createBinary() {
    byte[] content = new byte[random.nextInt(120)];
    random.nextBytes(content);
    return new String(content, ISO_8859_1);
  }

  private String mutateText(String text) {
    int start = random.nextInt(text.length() + 1);
    int end = Math.min(text.length(), start + random.nextInt(3));
    return text.substring(0, start) + selectOne(SEPARATORS) + text.substring(end);
  }

  private String joinValues(String separator, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(random.nextInt(1, 5))
        .collect(Collectors.joining(separator));
  }

  private String selectOne(String[] choices) {
    return choices[random.nextInt(choices.length)];
  }
}
