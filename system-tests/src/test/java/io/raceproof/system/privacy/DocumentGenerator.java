package io.raceproof.system.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.example.privacy.MemberService;
import io.raceproof.protocol.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;

/** Generates documents with sensitive values under varied names, nestings and encodings. */
final class DocumentGenerator {
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz";

  /** What must not leave the service. */
  final List<String> secrets = new ArrayList<>();

  /** Free text under names that no list has, which must not leave the cluster. */
  final List<String> freeTexts = new ArrayList<>();

  /** Amounts, ids and times, which the agent must keep. */
  final List<String> measures = new ArrayList<>();

  private final Random random;

  DocumentGenerator(long seed) {
    random = new Random(seed);
  }

  /** Each of the {@code depth} levels has its own format. */
  byte[] createDocument(int depth) throws IOException {
    int format = random.nextInt(5);
    Map<String, String> fields = new LinkedHashMap<>();
    for (int count = 0; count < 3; count++) {
      Map.Entry<String, String> field = createSensitiveField();
      fields.putIfAbsent(spellName(field.getKey(), format != 2), field.getValue());
    }
    fields.put(
        selectOption("amount,orderId,pin_count,phone_id"),
        addValue(measures, "7" + createDigits(7)));
    fields.put(
        selectOption("created,passwordChangedAt,token_expiry"),
        addValue(measures, "2027-01-08T05:30:02." + createDigits(6) + "Z"));
    fields.put(selectOption("remark,diagnosis,employer,x7"), createFreeText());
    if (depth > 1) {
      byte[] nested = createDocument(depth - 1);
      boolean text = nested[0] > ' ' && random.nextBoolean();
      fields.put(
          selectOption("payload,details,attachment"),
          text ? new String(nested, UTF_8) : encodeBase64(nested));
    }
    byte[] document = encodeFields(format, fields);
    if (random.nextInt(5) > 0) {
      return document;
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(document);
    }
    return compressed.toByteArray();
  }

  String createFreeText() {
    return "Treated for " + addValue(freeTexts, "Q" + createText(LETTERS, 11));
  }

  String createEmailAddress() {
    return addValue(secrets, "M" + createText(LETTERS, 5) + "." + createText(LETTERS, 6))
        + "@Example.org";
  }

  String createPhoneNumber() {
    return "+44" + addValue(secrets, "79" + createDigits(8));
  }

  String createPin() {
    return addValue(secrets, "8" + createDigits(7));
  }

  String createToken() {
    return addValue(secrets, createText(LETTERS + LETTERS.toUpperCase(Locale.ROOT), 32) + "7");
  }

  String createIban() {
    String account = addValue(secrets, "3" + createDigits(17));
    int remainder = new BigInteger(account + "131400").mod(BigInteger.valueOf(97)).intValue();
    return "DE%02d%s".formatted(98 - remainder, account);
  }

  String createCardNumber() {
    String digits;
    do {
      digits = selectOption("41,55,60") + createDigits(14);
    } while (!MemberService.passesLuhn(digits));
    return addValue(secrets, digits.replaceAll("(\\d{4})(?!$)", "$1" + selectOption(", ,-,.")));
  }

  private Map.Entry<String, String> createSensitiveField() {
    String unlistedName = selectOption("note,contact,source,reference,q");
    return switch (random.nextInt(9)) {
      case 0 ->
          Map.entry(
              selectOption(
                  "password,new password,password confirmation,totp secret,db pwd,api key"),
              addValue(secrets, createText(LETTERS, 10)) + selectOption(",!, &<\"é"));
      case 1 -> Map.entry(selectOption("pin,cvv2,card cvc,security code,otp"), createPin());
      case 2 -> Map.entry(selectOption("token,reset token,x auth token"), createToken());
      case 3 ->
          Map.entry(
              selectOption("phone number,mobile,passport no,national id,tax id,ssn"),
              addValue(secrets, "9" + createDigits(9)));
      case 4 -> Map.entry(unlistedName, selectOption(",write to ") + createEmailAddress());
      case 5 -> Map.entry(unlistedName, selectOption(",call ") + createPhoneNumber());
      case 6 -> Map.entry(unlistedName, selectOption(",pay to ") + createIban());
      case 7 -> Map.entry(unlistedName, selectOption(",paid with ") + createCardNumber());
      default ->
          Map.entry(
              unlistedName,
              addValue(secrets, createDigits(3) + "-" + createDigits(2) + "-" + createDigits(4)));
    };
  }

  private String spellName(String words, boolean bracketsAllowed) {
    String name =
        random.nextBoolean()
            ? Pattern.compile(" (.)")
                .matcher(words)
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT))
            : words.replace(" ", selectOption("_,-,."));
    if (name.equals(name.toLowerCase(Locale.ROOT)) && random.nextInt(3) == 0) {
      name = name.toUpperCase(Locale.ROOT);
    }
    return selectOption(bracketsAllowed ? "$,user.$,user[$],users[0][$]" : "$,ns:$")
        .replace("$", name);
  }

  private byte[] encodeFields(int format, Map<String, String> fields) throws IOException {
    String boundary = "--" + createText(LETTERS, 12);
    return switch (format) {
      case 0 ->
          Json.encodeValue(random.nextBoolean() ? fields : Map.of("members", List.of(fields)));
      case 1 ->
          joinFields(
              fields,
              "",
              "&",
              "",
              (name, value) ->
                  URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8));
      case 2 -> joinFields(fields, "<?xml version=\"1.0\"?><r>", "\n", "</r>", this::formatElement);
      case 3 ->
          joinFields(
              fields,
              "",
              "",
              boundary + "--\r\n",
              (name, value) ->
                  "%s\r\nContent-Disposition: form-data; name=\"%s\"\r\n\r\n%s\r\n"
                      .formatted(boundary, name, value));
      default -> {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        new ObjectOutputStream(stream).writeObject(fields);
        yield stream.toByteArray();
      }
    };
  }

  private String formatElement(String name, String value) {
    String escaped = value.replace("&", "&amp;").replace("<", "&lt;").replace("\"", "&quot;");
    return random.nextBoolean()
        ? "<%s>%s</%s>".formatted(name, escaped, name)
        : "<row %s=\"%s\"/>".formatted(name, escaped);
  }

  private static byte[] joinFields(
      Map<String, String> fields,
      String prefix,
      String separator,
      String suffix,
      BinaryOperator<String> formatter) {
    return fields.entrySet().stream()
        .map(field -> formatter.apply(field.getKey(), field.getValue()))
        .collect(joining(separator, prefix, suffix))
        .getBytes(UTF_8);
  }

  private String encodeBase64(byte[] content) {
    return (random.nextBoolean() ? Base64.getEncoder() : Base64.getUrlEncoder().withoutPadding())
        .encodeToString(content);
  }

  private String selectOption(String options) {
    String[] values = options.split(",", -1);
    return values[random.nextInt(values.length)];
  }

  private String createDigits(int length) {
    return createText("0123456789", length);
  }

  private String createText(String alphabet, int length) {
    return random
        .ints(length, 0, alphabet.length())
        .mapToObj(index -> alphabet.substring(index, index + 1))
        .collect(joining());
  }

  private static String addValue(List<String> values, String value) {
    values.add(value);
    return value;
  }
}
