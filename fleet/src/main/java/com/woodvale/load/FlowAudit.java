package com.woodvale.load;

import com.woodvale.scenario.Harm;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one flow's trials on one host did.
 *
 * @param harms the earliest harms, in order
 */
public record FlowAudit(
    String namespace, Counts counts, List<Harm> harms, @Nullable String firstFailure) {
  /**
   * Counts of trials and harms.
   *
   * @param failed trials in which a request failed, and which were therefore not audited
   * @param shed arrivals that were not sent because too many trials were in flight
   */
  public record Counts(long completed, long failed, long shed, long harms) {}

  public static Counts sumCounts(List<FlowAudit> audits) {
    return audits.stream()
        .map(FlowAudit::counts)
        .reduce(
            new Counts(0, 0, 0, 0),
            (left, right) ->
                new Counts(
                    left.completed() + right.completed(),
                    left.failed() + right.failed(),
                    left.shed() + right.shed(),
                    left.harms() + right.harms()));
  }
}
