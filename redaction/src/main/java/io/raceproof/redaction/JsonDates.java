package io.raceproof.redaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.payload.token.Tokenizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a date that JSON holds as three numbers the token of its text. */
final class JsonDates {
  private static final Pattern ARRAY =
      Pattern.compile("([12]\\d{3})\\s*,\\s*([1-9]\\d?)\\s*,\\s*([1-9]\\d?)\\s*[],]");
  private static final List<String> PART_NAMES = List.of("year", "month", "day");
  private static final Pattern OBJECT_PART =
      Pattern.compile("(?i)\"(year|month|day)(?:_?value|_?of_?month)?\"\\s*:\\s*(\\d{1,4})\\b");
  private static final int MAX_ARRAY_LENGTH = 96;
  private static final int MAX_OBJECT_LENGTH = 256;

  private JsonDates() {}

  /** Returns the token's parts if {@code [1983,11,27]} has its year at {@code start}, or none. */
  static List<String> redactArray(Tokenizer tokenizer, byte[] text, int start) {
    Matcher array =
        ARRAY.matcher(
            new String(text, start, Math.min(text.length - start, MAX_ARRAY_LENGTH), ISO_8859_1));
    return array.lookingAt()
        ? redactParts(
            tokenizer,
            Integer.parseInt(array.group(1)),
            Integer.parseInt(array.group(2)),
            Integer.parseInt(array.group(3)))
        : List.of();
  }

  /** Returns null unless the number at {@code start} is the year, month or day of a date object. */
  static byte @Nullable [] redactObjectPart(Tokenizer tokenizer, byte[] text, int start) {
    int offset = Math.min(start, MAX_OBJECT_LENGTH);
    String context =
        new String(
                text,
                start - offset,
                offset + Math.min(text.length - start, MAX_OBJECT_LENGTH),
                ISO_8859_1)
            + "}";
    Matcher part =
        OBJECT_PART
            .matcher(context)
            .region(context.lastIndexOf('{', offset) + 1, context.indexOf('}', offset));
    int[] values = new int[PART_NAMES.size()];
    int ownIndex = -1;
    while (part.find()) {
      int index = PART_NAMES.indexOf(part.group(1).toLowerCase(Locale.ROOT));
      values[index] = Integer.parseInt(part.group(2));
      ownIndex = part.start(2) == offset ? index : ownIndex;
    }
    return ownIndex < 0 || values[1] == 0 || values[2] == 0
        ? null
        : redactParts(tokenizer, values[0], values[1], values[2])
            .get(ownIndex)
            .getBytes(ISO_8859_1);
  }

  private static List<String> redactParts(Tokenizer tokenizer, int year, int month, int day) {
    byte[] date =
        String.format(Locale.ROOT, "%04d-%02d-%02d", year, month, day).getBytes(ISO_8859_1);
    return Stream.of(
            new String(tokenizer.createToken(date, 0, date.length), ISO_8859_1).split("-", -1))
        .map(part -> Integer.valueOf(part).toString())
        .toList();
  }
}
