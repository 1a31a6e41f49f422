package com.woodvale.scenario;

import com.woodvale.platform.Component;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One implementation of a scenario: a bug, an accepted race or a correct twin.
 *
 * @param fixName for a bug, the twin whose components replace it in the fixed build; else null
 * @param rootCauseCount for a bug, the number of separate repairs, each of which needs a report
 */
public record Variant(
    Scenario scenario,
    String name,
    @Nullable String fixName,
    List<Component> components,
    Placement placement,
    Expectation expectation,
    int rootCauseCount) {
  /** The instance count that the variant needs for its BACK service. */
  public enum Placement {
    ANY,
    SINGLE_INSTANCE,
    MULTIPLE_INSTANCES
  }

  public boolean isBug() {
    return expectation.isBug();
  }

  Variant withPlacement(Placement required) {
    return new Variant(scenario, name, fixName, components, required, expectation, rootCauseCount);
  }

  Variant withExpectation(Expectation expected) {
    return new Variant(scenario, name, fixName, components, placement, expected, rootCauseCount);
  }

  Variant withRootCauseCount(int count) {
    return new Variant(scenario, name, fixName, components, placement, expectation, count);
  }
}
