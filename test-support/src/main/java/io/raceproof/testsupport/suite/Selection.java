package io.raceproof.testsupport.suite;

import java.util.List;

/**
 * The tests that one JVM runs. A test's name is {@code CLASS#METHOD}, and a scope is such a name or
 * the name of a class, which may be nested.
 *
 * @param classNames the top-level classes in which JUnit discovers tests
 * @param scope contains every selected test, or is empty for no restriction
 * @param excludedScopes contain no selected test
 */
record Selection(List<String> classNames, String scope, List<String> excludedScopes) {
  static Selection parseArguments(List<String> arguments) {
    return new Selection(
        splitNames(arguments.get(0)), arguments.get(1), splitNames(arguments.get(2)));
  }

  List<String> toArguments() {
    return List.of(String.join(",", classNames), scope, String.join(",", excludedScopes));
  }

  boolean includesTest(String testName) {
    return (scope.isEmpty() || containsName(scope, testName))
        && excludedScopes.stream().noneMatch(excluded -> containsName(excluded, testName));
  }

  static boolean containsName(String scope, String name) {
    return name.equals(scope) || name.startsWith(scope + "#") || name.startsWith(scope + "$");
  }

  private static List<String> splitNames(String names) {
    return names.isEmpty() ? List.of() : List.of(names.split(","));
  }
}
