package com.woodvale.platform;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How a flow writes entity ids in requests, messages and keys. Service code sees numbers. */
public enum IdFormat {
  NUMBER("[0-9]+"),
  PREFIXED_BASE_36("ent_[0-9a-z]+"),
  UUID_TEXT("[0-9a-f-]{36}"),
  WORDS("[a-z]+(-[a-z]+){3,}");

  private static final String PREFIX = "ent_";
  private static final int MIN_WORD_COUNT = 4;
  private static final List<String> DIGIT_WORDS =
      List.of(
          """
    amber basil cocoa daisy ember fable ginger heron iris jade kiwi lemon mango nectar onyx pearl
    quartz raven sage tulip umber violet wren xenon yarrow zinc acorn berry clover dune eagle fern
    garnet honey indigo juniper kelp lilac mint nutmeg otter poppy quince robin saffron thyme
    urchin vanilla wheat yucca zebra anise bison coral dill egret flax gecko hyssop ivory jasper
    koala lotus melon
    """
              .strip()
              .split("\\s+", -1));

  private final Pattern pattern;

  IdFormat(String regex) {
    pattern = Pattern.compile(regex);
  }

  public String formatId(long id) {
    return switch (this) {
      case NUMBER -> Long.toString(id);
      case PREFIXED_BASE_36 -> PREFIX + Long.toString(id, 36);
      case UUID_TEXT -> {
        long hash = id * 0x9E3779B97F4A7C15L;
        yield new UUID(hash, id ^ Long.reverse(hash)).toString();
      }
      case WORDS -> formatWords(id);
    };
  }

  public long parseId(String text) {
    return switch (this) {
      case NUMBER -> Long.parseLong(text);
      case PREFIXED_BASE_36 -> Long.parseLong(text.substring(PREFIX.length()), 36);
      case UUID_TEXT -> {
        UUID uuid = UUID.fromString(text);
        yield uuid.getLeastSignificantBits() ^ Long.reverse(uuid.getMostSignificantBits());
      }
      case WORDS ->
          Stream.of(text.split("-", -1))
              .mapToLong(DIGIT_WORDS::indexOf)
              .reduce(0, (id, digit) -> id * DIGIT_WORDS.size() + digit);
    };
  }

  boolean isId(String text) {
    return pattern.matcher(text).matches();
  }

  private static String formatWords(long id) {
    List<String> words = new ArrayList<>();
    for (long rest = id; rest > 0 || words.size() < MIN_WORD_COUNT; rest /= DIGIT_WORDS.size()) {
      words.add(0, DIGIT_WORDS.get((int) (rest % DIGIT_WORDS.size())));
    }
    return String.join("-", words);
  }
}
