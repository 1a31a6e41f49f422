package shop;

import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;

/**
 * The form of entity ids outside SQL: decimal, or with SHOP_WORD_IDS a word such as "bakom". A word
 * is its id in base 36, so SQL columns stay numeric.
 */
public final class Ids {
  /** Reads and writes an id in a JSON body or message. */
  static final class JsonForm extends TypeAdapter<Long> {
    @Override
    public void write(JsonWriter writer, Long id) throws IOException {
      if (USES_WORDS) {
        writer.value(formatId(id));
      } else {
        writer.value(id);
      }
    }

    @Override
    public Long read(JsonReader reader) throws IOException {
      return parseId(reader.nextString());
    }
  }

  private static final boolean USES_WORDS = Boolean.parseBoolean(System.getenv("SHOP_WORD_IDS"));
  private static final int RADIX = USES_WORDS ? 36 : 10;
  private static final String CONSONANTS = "bdgklmnprstvz";
  private static final String VOWELS = "aeiou";

  private Ids() {}

  public static String formatId(long id) {
    return Long.toString(id, RADIX);
  }

  public static long parseId(String text) {
    return Long.parseLong(text, RADIX);
  }

  /** Returns the id of the entity with the sequence number {@code entityNumber}. */
  static long createId(int entityNumber) {
    if (!USES_WORDS) {
      return 410_000 + 7L * entityNumber;
    }
    // The multiplier is coprime to the 54,925 words, so each number below that has its own.
    int remainder = entityNumber * 7919;
    StringBuilder word = new StringBuilder();
    for (int index = 0; index < 5; index++) {
      String letters = index % 2 == 0 ? CONSONANTS : VOWELS;
      word.append(letters.charAt(remainder % letters.length()));
      remainder /= letters.length();
    }
    return parseId(word.toString());
  }

  static String createUserName(long id, int userIndex) {
    return "u" + formatId(id) + (USES_WORDS ? (char) ('a' + userIndex) + "n" : userIndex);
  }
}
