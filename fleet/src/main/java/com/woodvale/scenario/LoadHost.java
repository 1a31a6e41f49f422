package com.woodvale.scenario;

import java.util.SplittableRandom;

/** One of the hosts that generate load. */
public record LoadHost(int index, int hostCount) {
  /**
   * Returns a service from this host's range. The choice is uniform over all hosts, and the number
   * of connections does not grow as hosts times instances.
   */
  int selectEntryService(int serviceCount, SplittableRandom random) {
    return (index * serviceCount + random.nextInt(serviceCount)) / hostCount;
  }
}
