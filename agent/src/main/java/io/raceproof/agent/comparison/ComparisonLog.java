package io.raceproof.agent.comparison;

import io.raceproof.protocol.gate.Comparison;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the comparisons of traced tasks. Classes that {@link ComparisonTransformer} has
 * rewritten call the {@code record} methods, which never run application code. Thread-safe.
 */
public final class ComparisonLog {
  /** Per site, between two calls of {@link #takeComparisons}. A further hit is one array read. */
  static final int MAX_HIT_COUNT = 16;

  static final int MAX_ALTERNATIVE_COUNT = 32;
  static final int MAX_OPERAND_LENGTH = 200;
  static final String LABEL_SEPARATOR = "\0";

  private static final int MAX_COMPARISON_COUNT = 8192;
  private static final Comparison.Operator[] OPERATORS = Comparison.Operator.values();

  /** Collections that own their elements. Iterating a view could send a command to a store. */
  private static final Set<String> PLAIN_COLLECTIONS =
      Set.of(
          "java.util.ArrayList",
          "java.util.Arrays$ArrayList",
          "java.util.EnumMap",
          "java.util.HashMap",
          "java.util.HashSet",
          "java.util.LinkedHashMap",
          "java.util.LinkedHashSet",
          "java.util.RegularEnumSet",
          "java.util.TreeMap",
          "java.util.TreeSet");

  /** By the low bits of the site's id. Unsynchronized, because the limit need not be exact. */
  private static final byte[] HIT_COUNTS = new byte[1 << 16];

  /** As {@link #HIT_COUNTS}, for each outcome of a test. */
  private static final byte[] TEST_HIT_COUNTS = new byte[1 << 16];

  private static final List<Comparison> COMPARISONS = new ArrayList<>();

  /** Apart from the comparisons, so that neither uses up the other's limit. Guarded by them. */
  private static final Set<Comparison> TESTS = new LinkedHashSet<>();

  private static volatile LongSupplier currentTraceId = () -> 0;

  private ComparisonLog() {}

  /** {@code source} supplies the trace id of the calling thread's task, or 0 outside a trace. */
  public static void setTraceIdSource(LongSupplier source) {
    currentTraceId = source;
  }

  /**
   * Returns the comparisons since the previous call, in order, and then the distinct tests and
   * searches.
   */
  public static List<Comparison> takeComparisons() {
    synchronized (COMPARISONS) {
      List<Comparison> taken = new ArrayList<>(COMPARISONS);
      taken.addAll(TESTS);
      COMPARISONS.clear();
      TESTS.clear();
      Arrays.fill(TEST_HIT_COUNTS, (byte) 0);
      Arrays.fill(HIT_COUNTS, (byte) 0);
      return taken;
    }
  }

  public static void recordInts(int left, int right, int siteId, int operatorIndex) {
    recordLongs(left, right, siteId, operatorIndex);
  }

  /** Returns {@code left}, which the operand stack cannot duplicate together with {@code right}. */
  public static long recordLongs(long left, long right, int siteId, int operatorIndex) {
    if (admitHit(siteId)) {
      addComparison(left, right, siteId, OPERATORS[operatorIndex]);
    }
    return left;
  }

  /** Returns {@code left}, as {@link #recordLongs} does. */
  public static double recordDoubles(double left, double right, int siteId, int operatorIndex) {
    if (admitHit(siteId)) {
      addComparison(left, right, siteId, OPERATORS[operatorIndex]);
    }
    return left;
  }

  /** If {@code left} is a small collection or map, {@code right} is compared with each key. */
  public static void recordObjects(
      @Nullable Object left, @Nullable Object right, int siteId, int operatorIndex) {
    if (!admitHit(siteId)) {
      return;
    }
    if (left != null && isPlainCollection(left.getClass())) {
      Collection<?> keys = left instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) left;
      try {
        addAlternatives(
            right, keys.size() <= MAX_ALTERNATIVE_COUNT ? keys.toArray() : new Object[0], siteId);
      } catch (RuntimeException concurrentModification) {
        // The application's own lookup does not iterate, and must not fail.
      }
    } else {
      addComparison(left, right, siteId, OPERATORS[operatorIndex]);
    }
  }

  /** {@code labels} holds the cases of a switch, joined by {@link #LABEL_SEPARATOR}. */
  public static void recordSwitch(@Nullable Object value, String labels, int siteId) {
    if (admitHit(siteId)) {
      addAlternatives(value, labels.split(LABEL_SEPARATOR, -1), siteId);
    }
  }

  /** A switch on an enum, or a comparison of ordinals, may single out any of its constants. */
  public static void recordOrdinal(@Nullable Object value, int siteId) {
    if (value instanceof Enum<?> constant && admitHit(siteId)) {
      // It is null while the enum's class is being initialized.
      Object[] constants = constant.getDeclaringClass().getEnumConstants();
      addAlternatives(value, constants == null ? new Object[0] : constants, siteId);
    }
  }

  public static void recordTest(boolean outcome, int siteId) {
    if (admitHit(TEST_HIT_COUNTS, 2 * siteId + (outcome ? 1 : 0))) {
      addTest(Boolean.toString(outcome), "true", siteId, Comparison.Operator.TEST);
    }
  }

  /**
   * Ignores the call unless {@code receiver} is a text or a pattern, and {@code argument} a text.
   */
  public static void recordSearch(
      @Nullable Object receiver, @Nullable Object argument, int siteId) {
    Object searched = receiver instanceof Pattern pattern ? pattern.pattern() : receiver;
    if (searched instanceof String left
        && argument instanceof String right
        && Math.max(left.length(), right.length()) <= MAX_OPERAND_LENGTH
        && admitHit(TEST_HIT_COUNTS, 2 * siteId)) {
      addTest(left, right, siteId, Comparison.Operator.SEARCH);
    }
  }

  private static void addTest(String left, String right, int siteId, Comparison.Operator operator) {
    Comparison test = new Comparison(currentTraceId.getAsLong(), siteId, operator, left, right);
    synchronized (COMPARISONS) {
      if (TESTS.size() < MAX_COMPARISON_COUNT) {
        TESTS.add(test);
      }
    }
  }

  public static void recordNullTest(@Nullable Object value, int siteId) {
    recordTest(value == null, siteId);
  }

  private static boolean admitHit(int siteId) {
    return admitHit(HIT_COUNTS, siteId);
  }

  private static boolean admitHit(byte[] hitCounts, int siteId) {
    int index = siteId & (hitCounts.length - 1);
    if (hitCounts[index] >= MAX_HIT_COUNT) {
      return false;
    }
    hitCounts[index]++;
    return currentTraceId.getAsLong() != 0;
  }

  private static boolean isPlainCollection(Class<?> type) {
    return PLAIN_COLLECTIONS.contains(type.getName())
        || type.getName().startsWith("java.util.ImmutableCollections$");
  }

  /** Each alternative is a site of its own, so that their order does not matter. */
  private static void addAlternatives(
      @Nullable Object value, @Nullable Object[] alternatives, int siteId) {
    for (int index = 0; index < Math.min(alternatives.length, MAX_ALTERNATIVE_COUNT); index++) {
      String text = formatOperand(alternatives[index]);
      if (text != null) {
        addComparison(value, text, 31 * siteId + text.hashCode(), Comparison.Operator.EQUAL);
      }
    }
  }

  private static void addComparison(
      @Nullable Object left, @Nullable Object right, int siteId, Comparison.Operator operator) {
    String leftText = formatOperand(left);
    String rightText = formatOperand(right);
    if (leftText == null || rightText == null) {
      return;
    }
    Comparison comparison =
        new Comparison(currentTraceId.getAsLong(), siteId, operator, leftText, rightText);
    synchronized (COMPARISONS) {
      if (COMPARISONS.size() < MAX_COMPARISON_COUNT) {
        COMPARISONS.add(comparison);
      }
    }
  }

  /** Returns null for anything but a short text, a number of the JDK, an enum constant or null. */
  private static @Nullable String formatOperand(@Nullable Object operand) {
    if (operand instanceof Enum<?> constant) {
      return constant.name();
    }
    boolean scalar =
        operand == null
            || operand instanceof String
            || operand instanceof Integer
            || operand instanceof Long
            || operand instanceof Short
            || operand instanceof Double
            || operand.getClass() == BigDecimal.class;
    String text = scalar ? String.valueOf(operand) : null;
    return text != null && text.length() <= MAX_OPERAND_LENGTH ? text : null;
  }
}
