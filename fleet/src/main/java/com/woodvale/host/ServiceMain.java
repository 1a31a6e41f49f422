package com.woodvale.host;

import com.woodvale.scenario.Variant;
import java.io.IOException;

/** The entry point of raceproof-fleet.jar, the build with the bugs. */
public final class ServiceMain {
  /** A POST initializes the process's Redis clients, as an orchestrator's start-up probe would. */
  public static final String WARM_UP_PATH = "/warm-up";

  private ServiceMain() {}

  public static void main(String[] arguments) throws IOException {
    ServiceHost.startFromEnvironment(Variant::components);
  }
}
