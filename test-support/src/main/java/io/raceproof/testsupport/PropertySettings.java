package io.raceproof.testsupport;

import net.jqwik.api.lifecycle.AroundPropertyHook;
import net.jqwik.api.lifecycle.PropagationMode;
import net.jqwik.api.lifecycle.PropertyAttributes;
import net.jqwik.api.lifecycle.PropertyExecutionResult;
import net.jqwik.api.lifecycle.PropertyExecutor;
import net.jqwik.api.lifecycle.PropertyLifecycleContext;

/**
 * Gives every property the seed {@code -Dproperty.seed}, which is a number or {@code random}, and
 * multiplies its tries by {@code -Dproperty.triesFactor}.
 */
public final class PropertySettings implements AroundPropertyHook {
  private static final int DEFAULT_TRY_COUNT = 1000;

  @Override
  public PropagationMode propagateTo() {
    return PropagationMode.ALL_DESCENDANTS;
  }

  @Override
  public PropertyExecutionResult aroundProperty(
      PropertyLifecycleContext context, PropertyExecutor property) throws Throwable {
    PropertyAttributes attributes = context.attributes();
    String seed = System.getProperty("property.seed", "1");
    if (!seed.equals("random") && attributes.seed().isEmpty()) {
      attributes.setSeed(seed);
    }
    int tryCount = attributes.tries().orElse(DEFAULT_TRY_COUNT);
    // An example has one try.
    if (tryCount > 1) {
      attributes.setTries(
          tryCount * Integer.parseInt(System.getProperty("property.triesFactor", "1")));
    }
    return property.execute();
  }
}
