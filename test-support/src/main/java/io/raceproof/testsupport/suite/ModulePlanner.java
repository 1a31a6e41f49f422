package io.raceproof.testsupport.suite;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Divides a module's tests among JVMs, so that each test runs in exactly one. */
final class ModulePlanner {
  /** The default patterns of Surefire and Failsafe, for a qualified name. */
  private static final Pattern UNIT_TEST =
      Pattern.compile("(.*\\.)?(Test\\w*|\\w*(Test|Tests|TestCase))");

  private static final Pattern INTEGRATION_TEST =
      Pattern.compile("(.*\\.)?(IT\\w*|\\w*(IT|ITCase))");

  private ModulePlanner() {}

  static boolean isIntegrationTest(String className) {
    return INTEGRATION_TEST.matcher(className).matches();
  }

  /**
   * Returns a selection for each integration test class and each of {@code separateScopes}, by
   * scope. The other unit tests share the selection of the empty scope.
   *
   * @param classNames the module's top-level classes, tests or not
   * @param separateScopes may include scopes of other modules and of deleted tests
   */
  static Map<String, Selection> divideTests(
      List<String> classNames, Collection<String> separateScopes) {
    Map<String, Selection> selections = new TreeMap<>();
    List<String> sharedClassNames = new ArrayList<>();
    for (String className : classNames) {
      if (!isIntegrationTest(className) && !UNIT_TEST.matcher(className).matches()) {
        continue;
      }
      SortedSet<String> scopes = new TreeSet<>(listInnerScopes(className, separateScopes));
      if (scopes.isEmpty()
          && !separateScopes.contains(className)
          && !isIntegrationTest(className)) {
        sharedClassNames.add(className);
        continue;
      }
      // The class's own JVM runs whatever no other does, whichever name its engine gives a test.
      selections.put(className, new Selection(List.of(className), "", List.copyOf(scopes)));
      for (String scope : scopes) {
        selections.put(
            scope, new Selection(List.of(className), scope, listInnerScopes(scope, scopes)));
      }
    }
    if (!sharedClassNames.isEmpty()) {
      selections.put("", new Selection(sharedClassNames, "", List.of()));
    }
    return selections;
  }

  private static List<String> listInnerScopes(String outerScope, Collection<String> scopes) {
    return scopes.stream()
        .filter(scope -> !scope.equals(outerScope) && Selection.containsName(outerScope, scope))
        .toList();
  }
}
