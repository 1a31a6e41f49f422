package com.woodvale.host;

import com.woodvale.scenario.Variant;
import java.io.IOException;

/** The entry point of raceproof-fleet.jar, the build with the bugs. */
public final class ServiceMain {
  private ServiceMain() {}

  public static void main(String[] arguments) throws IOException {
    ServiceHost.startFromEnvironment(Variant::components);
  }
}
