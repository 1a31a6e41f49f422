package io.raceproof.system.privacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Everything that percent, Base64, hexadecimal, UTF-16, zlib and gzip decoding can reach in some
 * content. It shares no parser with the product.
 */
final class DecodedText {
  private static final Pattern ESCAPE = Pattern.compile("%(?:25)*(\\p{XDigit}{2})");
  private static final Pattern BASE64 = Pattern.compile("[\\w+/-]{24,}");
  private static final Pattern HEX = Pattern.compile("(?<!\\p{XDigit})(?:\\p{XDigit}{2}){16,}+");
  private static final Pattern COMPRESSION_HEADER = Pattern.compile("\\x1f\\x8b\\x08|\\x78\\x9c");
  private static final Pattern LONG_NUMBER = Pattern.compile("\\d{13,}");

  /** Below this count of distinct long numbers, a PIN inside one is never taken for chance. */
  private static final int MIN_CHANCE_NUMBER_COUNT = 50;

  private final Set<String> texts = new HashSet<>();

  DecodedText addContent(byte[] content) {
    String text = new String(content, ISO_8859_1);
    if (texts.add(text)) {
      addContent(
          ESCAPE
              .matcher(text)
              .replaceAll(
                  match ->
                      Matcher.quoteReplacement(
                          Character.toString(Integer.parseInt(match.group(1), 16))))
              .getBytes(ISO_8859_1));
      BASE64.matcher(text.replace("\r\n", "")).results().forEach(match -> addBase64(match.group()));
      HEX.matcher(text)
          .results()
          .forEach(match -> addContent(HexFormat.of().parseHex(match.group())));
      COMPRESSION_HEADER
          .matcher(text)
          .results()
          .forEach(match -> addDecompressed(content, match.start()));
    }
    return this;
  }

  /**
   * Returns the {@code values} that occur, in any letter case. In about 1% of a cluster's runs, a
   * timestamp or 64-bit id contains a PIN by chance, so one such match is ignored, but not two.
   */
  List<String> findValues(List<String> values) {
    String all = normalizeText(String.join("\n", texts)).replace("\0", "");
    List<String> found =
        values.stream().filter(value -> all.contains(normalizeText(value))).toList();
    String withoutLongNumbers = LONG_NUMBER.matcher(all).replaceAll(" ");
    List<String> embedded =
        found.stream()
            .filter(value -> value.matches("\\d{1,8}") && !withoutLongNumbers.contains(value))
            .toList();
    boolean chance =
        embedded.size() == 1
            && LONG_NUMBER.matcher(all).results().map(MatchResult::group).distinct().count()
                >= MIN_CHANCE_NUMBER_COUNT;
    return chance ? found.stream().filter(value -> !embedded.contains(value)).toList() : found;
  }

  private static String normalizeText(String text) {
    return text.toLowerCase(Locale.ROOT).replace('+', ' ');
  }

  /** A length prefix may look like a part of the run, so every alignment is decoded. */
  private void addBase64(String run) {
    String standard = run.replace('-', '+').replace('_', '/');
    for (int offset = 0; offset < 4; offset++) {
      String aligned = standard.substring(offset);
      addContent(Base64.getDecoder().decode(aligned.length() % 4 == 1 ? aligned + "A" : aligned));
    }
  }

  private void addDecompressed(byte[] content, int start) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    var compressed = new ByteArrayInputStream(content, start, content.length);
    try (var input =
        content[start] == 0x78
            ? new InflaterInputStream(compressed)
            : new GZIPInputStream(compressed)) {
      input.transferTo(output);
    } catch (IOException truncated) {
      // The prefix is still searched.
    }
    addContent(output.toByteArray());
  }
}
