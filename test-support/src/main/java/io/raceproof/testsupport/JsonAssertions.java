package io.raceproof.testsupport;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares JSON values that are decoded as maps, lists and scalars. */
public final class JsonAssertions {
  private JsonAssertions() {}

  /** Asserts that {@code actual} equals {@code expected}, except for additional fields. */
  public static void assertContains(Object actual, Object expected) {
    assertContains(actual, expected, "");
  }

  private static void assertContains(Object actual, Object expected, String path) {
    if (expected instanceof Map<?, ?> fields && actual instanceof Map<?, ?> actualFields) {
      fields.forEach(
          (name, value) -> {
            if (!actualFields.containsKey(name)) {
              throw new AssertionError(path + "/" + name + " is missing");
            }
            assertContains(actualFields.get(name), value, path + "/" + name);
          });
    } else if (expected instanceof List<?> elements
        && actual instanceof List<?> actualElements
        && elements.size() == actualElements.size()) {
      for (int index = 0; index < elements.size(); index++) {
        assertContains(actualElements.get(index), elements.get(index), path + "/" + index);
      }
    } else if (!Objects.equals(actual, expected)) {
      throw new AssertionError(path + " is " + actual + " instead of " + expected);
    }
  }
}
