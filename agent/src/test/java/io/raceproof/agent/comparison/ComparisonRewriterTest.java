package io.raceproof.agent.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.gate.Comparison;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ComparisonRewriterTest {
  /** The test runs a rewritten copy of this class, which its class loader verifies. */
  public static final class Decisions {
    private Decisions() {}

    public static String classifyCount(int count, long total, double ratio) {
      return (count == 9) + " " + (total < 500L) + " " + (ratio > 0.5) + " " + total % 7;
    }

    public static long clampBalance(long balance, BigDecimal credit) {
      return credit.compareTo(BigDecimal.TEN) >= 0 ? Math.max(balance, 3L) : -1;
    }

    public static int selectByText(String tier) {
      return switch (tier) {
        case "gold" -> 1;
        case "staff" -> 2;
        default -> Objects.equals(tier, "guest") ? 3 : 4;
      };
    }

    public static boolean isClosed(DayOfWeek day) {
      return day == DayOfWeek.SUNDAY;
    }

    public static boolean isListed(Set<String> tiers, String tier) {
      return tiers.contains(tier);
    }

    public static boolean isVoucher(String funding) {
      return funding.startsWith("vou") || Pattern.compile("gift.*").matcher(funding).matches();
    }

    public static int parseStatus(String text) {
      try {
        return text == null || text.isEmpty() ? 0 : Integer.parseInt(text);
      } catch (NumberFormatException e) {
        return -1;
      }
    }

    public static int countUpTo(int limit) {
      int count = 0;
      while (count < limit) {
        count++;
      }
      return count;
    }
  }

  @BeforeEach
  void enterTrace() {
    ComparisonLog.setTraceIdSource(() -> 7);
    ComparisonLog.takeComparisons();
  }

  @AfterEach
  void leaveTrace() {
    ComparisonLog.setTraceIdSource(() -> 0);
  }

  @Test
  void recordsNumbersWithTheirOperatorsAndKeepsResults() throws Exception {
    assertThat(invokeRewritten("classifyCount", 8, 499L, 0.25)).isEqualTo("false true false 2");
    assertThat(invokeRewritten("clampBalance", 1L, new BigDecimal("12.50"))).isEqualTo(3L);

    assertThat(takeDescriptions())
        .containsExactly(
            "8 EQUAL 9",
            "499 LESS 500",
            "0.25 GREATER 0.5",
            "499 REMAINDER 7",
            "12.50 LESS 10",
            "1 LESS 3");
  }

  @Test
  void recordsASearchForAPrefixOrAPattern() throws Exception {
    assertThat(invokeRewritten("isVoucher", "card")).isEqualTo(false);

    assertThat(ComparisonLog.takeComparisons())
        .filteredOn(comparison -> comparison.operator() == Comparison.Operator.SEARCH)
        .map(comparison -> comparison.left() + " " + comparison.right())
        .containsExactly("card vou", "gift.* card");
  }

  @Test
  void recordsEachLabelOfASwitchAndEachElementOfASmallSet() throws Exception {
    assertThat(invokeRewritten("selectByText", "basic")).isEqualTo(4);
    assertThat(invokeRewritten("isListed", Set.of("trial", "partner"), "basic")).isEqualTo(false);
    assertThat(invokeRewritten("isClosed", DayOfWeek.MONDAY)).isEqualTo(false);

    assertThat(takeDescriptions())
        .contains(
            "basic EQUAL gold",
            "basic EQUAL staff",
            "basic EQUAL guest",
            "basic EQUAL trial",
            "basic EQUAL partner",
            "MONDAY EQUAL SUNDAY");
  }

  @Test
  void recordsEachOutcomeOfATestOnceAndEachCaughtException() throws Exception {
    assertThat(invokeRewritten("parseStatus", "7")).isEqualTo(7);
    assertThat(invokeRewritten("parseStatus", "8")).isEqualTo(8);
    assertThat(takeDescriptions()).containsExactly("false TEST true", "false TEST true");

    assertThat(invokeRewritten("parseStatus", "x")).isEqualTo(-1);
    assertThat(takeDescriptions())
        .containsExactly("false TEST true", "false TEST true", "true TEST true");
  }

  @Test
  void doesNotIterateAViewOfAStore() throws Exception {
    Set<String> remote =
        new AbstractSet<>() {
          @Override
          public boolean contains(Object element) {
            return true;
          }

          @Override
          public Iterator<String> iterator() {
            throw new AssertionError("iterator() would send a command");
          }

          @Override
          public int size() {
            throw new AssertionError("size() would send a command");
          }
        };

    assertThat(invokeRewritten("isListed", Collections.unmodifiableSet(remote), "a"))
        .isEqualTo(true);
  }

  @Test
  void boundsTheHitsOfALoopUntilTheyAreTaken() throws Exception {
    for (int repetition = 0; repetition < 2; repetition++) {
      assertThat(invokeRewritten("countUpTo", 100_000)).isEqualTo(100_000);
      assertThat(ComparisonLog.takeComparisons()).hasSize(ComparisonLog.MAX_HIT_COUNT);
    }
  }

  @Test
  void recordsNothingOutsideATrace() throws Exception {
    leaveTrace();
    invokeRewritten("classifyCount", 8, 499L, 0.25);

    assertThat(ComparisonLog.takeComparisons()).isEmpty();
  }

  private static List<String> takeDescriptions() {
    return ComparisonLog.takeComparisons().stream()
        .map((Comparison each) -> each.left() + " " + each.operator() + " " + each.right())
        .toList();
  }

  private static Object invokeRewritten(String methodName, Object... arguments) throws Exception {
    Method method =
        Arrays.stream(new RewritingLoader().defineDecisions().getMethods())
            .filter(each -> each.getName().equals(methodName))
            .findFirst()
            .orElseThrow();
    return method.invoke(null, arguments);
  }

  private static final class RewritingLoader extends ClassLoader {
    RewritingLoader() {
      super(ComparisonRewriterTest.class.getClassLoader());
    }

    Class<?> defineDecisions() throws IOException {
      String name = Decisions.class.getName();
      try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] classFile = ComparisonTransformer.rewriteClass(input.readAllBytes());
        return defineClass(name, classFile, 0, classFile.length);
      }
    }
  }
}
