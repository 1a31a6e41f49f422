package com.woodvale.score;

import com.woodvale.scenario.Expectation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Attributes each finding to the flow whose namespace is a word of its contested key. A report is
 * true only on a bug's flow or as a low one on a race that permits that, and only if that key is
 * not one of the flow's metrics or logs.
 */
public record Scorer(List<AuditedFlow> flows) {

  public Score scoreFindings(
      List<Finding> findings, long queuedReplayCount, long replayedGatewayCallCount) {
    Map<String, FlowScore> scoresByNamespace = new LinkedHashMap<>();
    for (AuditedFlow flow : flows) {
      scoresByNamespace.put(
          flow.namespace(),
          new FlowScore(flow, new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }
    List<Finding> unattributed = new ArrayList<>();
    for (Finding finding : findings) {

      FlowScore score =
          finding.listKeyWords().stream()
              .map(scoresByNamespace::get)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      if (score == null) {
        unattributed.add(finding);
      } else if (!finding.isReport()) {
        score.otherFindings().add(finding);
      } else if (isTrueReport(score.audit(), finding)) {
        score.trueReports().add(finding);
      } else {
        score.falseReports().add(finding);
      }
    }
    return new Score(
        List.copyOf(scoresByNamespace.values()),
        unattributed,
        queuedReplayCount,
        replayedGatewayCallCount);
  }

  private static boolean isTrueReport(AuditedFlow flow, Finding report) {
    return !flow.isBookkeeping(report)
        && (flow.bug()
            || (flow.expectation() == Expectation.AT_MOST_LOW
                && report.toVerdict() == Verdict.LOW));
  }
}
