package com.woodvale.scenario;

import java.time.Duration;

/**
 * The traffic of one run. Rates are per second.
 *
 * @param trialRate the rate of each flow
 * @param checkoutRate the rate of the whole fleet
 * @param hotRate the rate of accesses to each hot row
 * @param hotLineCount the lines of a sale on the first hot row, by which both request rates are
 *     divided
 * @param racesFrom the time before which no trial is contended
 * @param jobLatency the time between a scheduled job's read and its write
 * @param drainTimeout the time after {@code duration} from which unfinished trials count as failed
 */
public record LoadProfile(
    Duration duration,
    double trialRate,
    double checkoutRate,
    double hotRate,
    int hotLineCount,
    Duration racesFrom,
    Duration jobLatency,
    Duration drainTimeout) {
  double getHotRequestRate() {
    return hotRate / hotLineCount;
  }
}
