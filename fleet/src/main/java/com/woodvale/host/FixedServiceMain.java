package com.woodvale.host;

import com.woodvale.scenario.Variants;
import java.io.IOException;

/** The entry point of raceproof-fleet-fixed.jar, in which each bug's endpoints run its fix. */
public final class FixedServiceMain {
  private FixedServiceMain() {}

  public static void main(String[] arguments) throws IOException {
    ServiceHost.startFromEnvironment(variant -> Variants.findFix(variant).components());
  }
}
