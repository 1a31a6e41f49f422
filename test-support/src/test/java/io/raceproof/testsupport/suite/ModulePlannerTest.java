package io.raceproof.testsupport.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ModulePlannerTest {
  private static final List<String> CLASS_NAMES =
      List.of("a.Fixture", "a.LogIT", "a.LogTest", "a.LogTests", "b.LogIT", "b.TestNode");
  private static final List<String> TEST_NAMES =
      List.of(
          "a.LogIT#opens",
          "a.LogIT#opensTwice",
          "a.LogIT$Sql#opens",
          "a.LogIT$Sql#closes",
          "a.LogIT$SqlReplica#opens",
          "a.LogTest#opens",
          "a.LogTest#closes",
          "a.LogTests#opens",
          "b.LogIT#opens",
          "b.TestNode#opens");

  @Provide
  Arbitrary<List<String>> scopes() {
    return Arbitraries.oneOf(
            Arbitraries.of(TEST_NAMES),
            Arbitraries.of(CLASS_NAMES),
            Arbitraries.of("a.LogIT$Sql", "a.LogIT#deleted", "c.DeletedIT", "bin/lint-modules"))
        .list()
        .ofMaxSize(8);
  }

  @Property
  void everyTestRunsInExactlyOneJvm(@ForAll("scopes") List<String> separateScopes) {
    List<Selection> selections =
        ModulePlanner.divideTests(CLASS_NAMES, separateScopes).values().stream()
            .map(selection -> Selection.parseArguments(selection.toArguments()))
            .toList();

    for (String testName : TEST_NAMES) {
      assertThat(selections)
          .as(testName)
          .filteredOn(
              selection ->
                  selection.classNames().contains(testName.replaceFirst("[#$].*", ""))
                      && selection.includesTest(testName))
          .hasSize(1);
    }
  }

  @Test
  void onlyUnlistedUnitTestsShareOneJvm() {
    Map<String, Selection> selections =
        ModulePlanner.divideTests(CLASS_NAMES, List.of("a.LogTest", "a.LogIT$Sql"));

    assertThat(selections).containsOnlyKeys("", "a.LogIT", "a.LogIT$Sql", "a.LogTest", "b.LogIT");
    assertThat(selections.get("").classNames()).containsExactly("a.LogTests", "b.TestNode");
  }
}
