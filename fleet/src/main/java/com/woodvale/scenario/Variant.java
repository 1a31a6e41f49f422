package com.woodvale.scenario;

import com.woodvale.platform.Component;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One implementation of a scenario: a bug, an accepted race or a correct twin.
 *
 * @param fixName for a bug, the twin whose components replace it in the fixed build; else null
 * @param rootCauseCount for a bug, the number of separate repairs, each of which needs a report
 * @param acceptsRepeats whether overlapping requests may all be accepted, harmlessly, although the
 *     later one is refused otherwise. A checkout must not charge by such an answer
 */
public record Variant(
    Scenario scenario,
    String name,
    @Nullable String fixName,
    List<Component> components,
    Placement placement,
    Expectation expectation,
    int rootCauseCount,
    boolean acceptsRepeats) {
  /** The instance count that the variant needs for its BACK service. */
  public enum Placement {
    ANY,
    SINGLE_INSTANCE,
    MULTIPLE_INSTANCES
  }

  public boolean isBug() {
    return expectation.isBug();
  }

  /** An accepted race, such as a rate limit's, may also admit a request only when it overlaps. */
  public boolean hasOptionalItems() {
    return acceptsRepeats || (expectation.isRace() && !isBug());
  }

  Variant withPlacement(Placement required) {
    return new Variant(
        scenario, name, fixName, components, required, expectation, rootCauseCount, acceptsRepeats);
  }

  Variant withExpectation(Expectation expected) {
    return new Variant(
        scenario, name, fixName, components, placement, expected, rootCauseCount, acceptsRepeats);
  }

  Variant withRootCauseCount(int count) {
    return new Variant(
        scenario, name, fixName, components, placement, expectation, count, acceptsRepeats);
  }

  Variant withAcceptedRepeats() {
    return new Variant(
        scenario,
        name,
        fixName,
        components,
        placement,
        expectation,
        rootCauseCount,
        /* acceptsRepeats= */ true);
  }
}
